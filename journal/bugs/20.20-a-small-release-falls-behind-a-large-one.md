# 20.20: a small release fell back behind a large one (partly fixed)

**Seen.** `a_small_release_passes_a_large_one_and_both_revert_at_once` failed, at 158 s against two minutes, once [a reading after each load](1.9-corrupted-as-it-loads.md) had shifted the simulator's timing. The test had passed by luck: 0.2.0 fails it on one seed of twelve.

**Cause.** On a channel, a boat that has the small release goes back to the large one after 15 s. The figures below suggest that its next hop had not always fetched the small one by then. That was not traced.

**Fix.** It waits 30 s.

| Wait to relay | Longest pause | Late, of 40 fresh seeds | Slowest |
|--:|--:|--:|--:|
| 15 s | 60 s | 5 | over 240 s |
| **30 s** | **60 s** | 2 | 188 s |
| 30 s | 120 s | 1 | 131 s |

**Not taken.** The longer pause would cost a large release two minutes whenever the small one is on offer nowhere.

**Test.** That one, unchanged. It can still fail on about one seed in twenty.

**Cost.** A large release waits up to 15 s longer for each small one, within the same minute.
