# A sound boat is held against a version as silent

**Found by** the outside check, in [run 9412](../checks.md), whose relay replays single frames at distant stations.

**How it showed.** Four sound boats were held against a good version as silent, though none had paused in its sending.

**Cause.** A boat took one hello as proof that a group mate was in range. Two minutes later it signed that it had lost that
mate. The test shows this on one node. We have not shown that it was the only cause in that run.

**Fix.** A boat can miss a mate only after it has heard it over at least ten seconds. From then on, any frame shows that the
mate is still there.

**Cost.** A boat that had only just met a canary is no witness to its death. Hellos are not signed, so a relay that keeps
replaying them can still make a mate.

**Test.** `a_boat_misses_only_a_mate_that_it_has_heard_for_a_while`, in `protocol`. It fails without the fix.

**Cost, found by the full suite.** A canary that dies within ten seconds of meeting its neighbours is not missed by them, and so is only awaited. The test
`a_staged_boat_that_falls_silent_is_called_silent` failed that way, and now lets its fleet run for 25 s first.
