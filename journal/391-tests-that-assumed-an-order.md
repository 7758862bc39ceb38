# Tests that assumed an order of events

A full run on another computer failed two of 2,629 tests that had always passed on ours. Both assumed that something had happened by the time that another thing had.

| Test | What it assumed | What it does now |
|---|---|---|
| `status_says_that_a_pause_keeps_a_boat_held_back` | That shore signs a rollout's stage before the next command arrives. The failed run's log has the pause first. | It waits until a boat is held back. |
| `and_only_once_though_several_daemons_have_died` | That a daemon relieves earlier deputies within two seconds. That takes two searches of `/proc`, which we take to have been too slow. We could not repeat the failure. | It waits for them to go, and runs in a process namespace of its own, where a search is quick. |
| `a_held_boat_does_not_look_back`, an expected failure | That a timer of 60 s fires within 80 s. | It watches for 115 s. |
| `a_new_shore_lists_a_boat_that_lost_its_label_and_clears_one_that_never_had_it` | That a relay speaks within the 120 s after which a wait counts as hung. It usually takes about 85 s, and once took longer. We put that down to shore's lists, whose interval doubles from 60 s. | It allows 230 s. |
| The drills of a restored shore | That two boats report within 30 s of each other. Once the second took 42 s, for a reason that we did not find. | They wait until shore says that it is current. |

**A mend that tested nothing.** Our first version of the second test only waited for the earlier deputies to go, and it passed on a program without the fix: there they go too,
at the deadline. It now also demands that `stop` has not run by then, and fails on that program.

We ran the 823 tests of real daemons again, 44 at a time and at a load of up to 300, and all passed. So such failures are rare, and there may be others.
