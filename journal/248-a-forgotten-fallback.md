# Why an old version is called damaged for minutes

**The problem.** The outside check allows a damaged version 120 seconds. In `forgetting` it once saw 388, and the cause was unknown. On 343d066b, seeds 24707 and 24711 showed it again, for 189 and 179 s.

**The cause.** Those two versions had 28 and 26 newer ones, in a fleet that remembers 16. No boat relays the blocks of a forgotten version, so only a direct neighbour that has the model can repair it.
A boat that has a newer fallback asks until its builder has had nothing for 180 s, and then removes the version. That count begins again at each start, and with each chunk of any release that the boat awaits.
Meanwhile its status is true, and it runs a sound model.

| One simulated boat, whose old fallback nobody can repair | Called damaged today | With no wait before the removal |
|---|---|---|
| The version is forgotten | 178 s | 0 s |
| The same, and the daemon restarts every 150 s | All 1,500 s of the run | 0 s |
| The version is still recent | All 1,500 s | All 1,500 s |

**The choice.** The wait stays. Dropping it means deleting the condition `builder.is_starving()` in `Track::review_versions`, and would satisfy the check. But it would do so by throwing a fallback away
where the boat now tries to repair it, and such a repair can succeed: in seed 9329, a version with 17 newer ones was sound again after 11 s. So the check can still fail in this way.
