# W7, W8: a few boats broke the cap with a rollback

**Seen.** By an independent check, in virtual time. 24 boats lay in four hops, on a channel of 100 kbps under a cap of 0.2. A rollback took them over it on 8 seeds of 16, at up to 22.3%. With no [volleys](U2-a-capped-crowd-keeps-a-rollback.md) it was one seed, at 20.1%.

**Cause (W7).** Volleys left time for one frame from each neighbour at the cap's pace. A crowd's frames collide and take less than that. A few boats' frames take all of it, beside the repeats and the reminders.

**Fix.** Volleys leave time for three frames from each, and for 48 at most, as before. The worst of those seeds is now 17.6%.

**Test.** `as_a_few_boats_send_volleys_that_do_not_collide`.

**Cost.** Among fewer than 48 boats on a slow radio, volleys are up to three times as far apart. That rollback still reached every boat in 0.3 s.

**W8.** If the release is sick, and six canaries' alarms have it recalled, about a third of the seeds are over the cap, at up to 31%, and about two in three if the fleet has just restarted. At 250 kbps it was one, at 20.6%, and at 500 kbps none is over 11%.
It was older than the volleys.

**An independent check** saw the test fail without the fix, and played six other seeds on each of six fleets. At 100 kbps, 8, 12, 24 and 40 boats kept the cap, at up to 18.6%, and every boat heard the rollback in 0.4 s.
But 64 boats in four hops were over on all six, at 20.3 to 22.8%, with no alarm. Without the rollback they took under 14%, and at 250 kbps under 15%.

**Causes (W8).** Each hop draws its own lot for a rollback's repeats, so a radio heard three times the air that was meant for them. And every boat repeated the flooded alarms within 20 s, however long a frame takes: up to 15% of the air.

**Fix.** Under a cap, the hops that a boat hears share the air for repeats, three at most. Hurried alarms leave time for three full frames from each neighbour, up to two minutes. The 24 boats now reach 18.4% on 36 seeds, and the 64 reach 17.9% on 12.

**Tests.** `even_as_their_alarms_have_a_release_recalled` and `even_with_sixteen_boats_in_each_of_four_hops`, which were expected to fail.

**Cost.** Those rollbacks still reach every boat in 0.3 s. The story with the recall settles after 224 s on average, for 191. Under a cap on a slow channel, made-up names can make a hurried alarm wait two minutes a hop, for 20 s.

**Tried first.** A third of the repeats for every boat. A crowd's only relay then took 10.5 s to pass a rollback on, on one seed of 40.

## W8's rest: a crowd answers all at once

**Seen.** Under `DRIFTNET_SHIFT=2`, two tests of a cap of 0.2 at 100 kbps failed. The 64 boats reached 20.5%. So did 33 boats that return to five releases, at 21.1%, and they were over on 5 shifts of 100.
L8's records in turn were suspected, but no reminder is among the chief frames of those ten seconds.

**Cause.** A boat's equal part of a share is ready at once if it has been quiet. When one frame gives a whole crowd something to say, all of it speaks.

- Each of the 65 stations sent an inventory as it learnt of the rollback. They queued behind the volleys, so none was overheard in time to silence another.
- The 33 learnt of a release before its base, and so began a search. Each sent a route advert with its proof within four seconds, which is 6.5% of the air.

**Fix.** On a channel under a cap, a new rollback sets off no inventory. Its volleys carry a hello, which does so if the records still differ. And under a cap a boat's first route advert comes at random within its equal part.

| Story | Before | Now |
|---|---|---|
| 64 boats, the same 30 shifts and seeds | 16.8% on average, 20.1% at worst | 14.8% and 18.4%. Sixty more reached 18.8% |
| 33 boats | 16.3% and 21.4%, on 100 shifts | 13.9% and 19.2%, on 400 |

**Tests.** The two in `a_capped_crowd_does_not_all_speak_at_once`. The two that failed are unchanged.

**Cost.** Under a cap a search begins later at each hop: by a second or so among a dozen boats at 2 Mbps, and by two minutes at most.

**An independent check** looked for a rollback that needed those inventories: with 40 or 50% loss, fades of 5 s, a crowd's only relay, made-up names, a release under way, and twelve rollbacks at once.
On 15 stories of 30 to 100 seeds, 43 runs took over 10 s, for 48 before, all of them in fades. A lossy line of six at 250 kbps took 1.0 s, for 0.5. Both tests fail with their rules taken out.
