# `stage` at the same share forgets the pinned canary

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** The pinned canary was on hold. The operator changed the drop with `stage` at the same share, and
shore went on to 100% without that boat.

**Cause.** `awaits_a_pinned_boat` (`verdict`, `healthy.rs`) looks only at the pins from the newest planned stage on.

**Fix.** None has been tried. Naming the pin again in that order keeps it.

**Test.** `a_stage_at_the_same_share_still_awaits_its_pinned_boat`, in `verdict`, `open_bugs`, is an expected failure.
