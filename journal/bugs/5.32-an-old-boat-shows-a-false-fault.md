# Boats on 0.2.0 with no score show a false fault under a new shore

**Found by** an independent check of upgrades.

**How it showed.** Under an upgraded shore, boats on 0.2.0 whose `health` prints only named metrics were shown with a
fault. The verdict was not affected.

**Cause.** A new shore always signs the score into a stage, and an old boat complains of each watched metric that it
lacks.

**Fix.** Shore leaves that complaint out of its view if the boat gives every metric that the newest stage needs. It cannot go
by the boat's version, because the complaint is the same whoever makes it, and is true when a stage needs the score.

**Test.** `a_score_that_no_stage_needs_is_not_shown_as_missing`, in `parts`. It fails without the fix.
