# A reused number clears a boat that has heard a list and not the rotation

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** A boat was away on a bad version 2. Release 0.2.0 withdrew that, and gave its number to the fix. For 70 s
the boat only heard, and then it was only heard. The upgraded shore took it off `unreverted`, though it ran the bad model.

**Cause.** A report names the number that a boat runs, and not the release. For a reused number, shore takes any report that
names a later list as proof ([21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md)).

**Why it is open.** No fix has been tried. If that proof were simply dropped, every boat on the fix would stay listed. Shore
needs a sign in the report that the boat has the rotation.

**Test.** `test_a_reused_number_clears_a_boat_on_the_withdrawn_release`, in `verify/open-bugs`, is expected to fail.
