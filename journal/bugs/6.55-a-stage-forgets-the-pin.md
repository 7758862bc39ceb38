# `stage` at the same share forgets the pinned canary

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** The pinned canary was on hold. The operator changed the drop with `stage` at the same share, and
shore went on to 100% without that boat.

**Cause.** A stage had only the pins that its own order named, and the verdict waits for those of the newest stage.

**Fix.** Every stage has the version's pins ([entry 344](../344-one-home-for-a-versions-settings.md)).

**Test.** `a_stage_at_the_same_share_still_awaits_its_pinned_boat`, in `parts`. It replaces the expected failure of that name
in `verdict`, which made its own stages and so could not see a fix at shore.
