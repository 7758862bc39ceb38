# An earlier haze keeps a collapse from being recalled

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** A haze took eight boats from 0.95 to 0.90 on version 2. Version 3, which they already held, was
staged to all with a soak of 60 s, and scored 0.10. It was not recalled in 300 s. Release 0.2.0 does the same.

**Cause.** `begin_soak` (`verdict`, `logbook/mod.rs`) carries a fall across a switch as one that began before it,
whatever its depth. The fall was measured from version 2's baseline, and only a sample between the stage and the switch
would have ended it.

**Fix.** A fall is measured from the baseline of the version that the boat runs. At a switch it is measured again from
the new baseline, and the boat notes how deep it is. If the switch makes it three times as deep, it is the new
version's.

**An attempt that cost too much.** Twice as deep, at any time, also recalled good releases in storms that were still
arriving. The numbers are in [entry 312](../312-a-boat-remembers-each-version.md).

**Test.** `a_haze_before_a_switch_excuses_itself_and_no_collapse`, in `verdict`, `a_boat_remembers_each_version`.

**What is left.** With no other boat to compare, a collapse that comes minutes after a switch in a haze only alerts. A
boat on 0.2.0 still has the bug.
