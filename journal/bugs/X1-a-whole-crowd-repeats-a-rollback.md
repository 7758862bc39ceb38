# X1: a whole crowd repeated a rollback, and broke the cap

**How it showed.** In the swarm's story 61000344, 296 boats lie behind one relay, on a channel with a cap of 0.5. A rollback filled the air with over 6,000 frames a second,
and a radio was 63% busy. On 24 other seeds of that story the busiest radio was over 20% on six, and over the cap on one.

**Cause.** The fix of [D13](D13-a-rollback-in-a-crowd.md) drew the lot among the neighbours that are as far from shore as the boat is. Hellos are rare in a schedule, and each boat's table had no distance for 294 of its 295 neighbours.
So each counted no rival, and spoke every time. The repeats also took no account of the radio's rate.

**Fix.** Every neighbour is a rival unless it has said that it is nearer or further out. On a slow radio the period grows, so that repeats take half of the air at most, or of what a cap allows.

**Test.** `nor_does_one_of_a_crowd_that_has_yet_to_say_how_far_out_it_is`. On that story's seed and five others, the busiest radio was then 8 to 9% busy, and with [Y2](Y2-a-crowd-on-a-slow-channel-breaks-the-cap.md)'s fixes it is 20% on the first. With 903 boats under a cap of 0.2 it is 9%.

**Cost.** Until a crowd has said how far out it is, its only relay cannot know that it is that, and draws lots with the rest, as it did before D13's fix. Both of D13's cases still hold.

**An independent check** played the story on five dice. It held, and is now `found/61000344`.

**Second fix.** Each boat's own pushes of the first 3 s still broke a cap of 0.2: 33% with 123 boats at 100 kbps, 26% at 250 kbps, and 21% with 303 at 500 kbps. They now go in [volleys](U2-a-capped-crowd-keeps-a-rollback.md),
and those three reach 18%, 12% and 12%. `as_it_repeats_a_rollback_on_a_slow_channel` is the test.

**What is left.** If any boat misses the rollback at first, all that hear its hello send [short reminders](D2-a-rollback-put-off.md), which no share holds back. With 300 boats at 100 kbps that is 30% under a cap of 0.2, and with 120 it is about 20%.
To ration them would let made-up names put a rollback off, and to send them in volleys would tell a liar when to jam them. `verify/known-bugs/cases/transfer/X1-a_rollback_on_a_slow_channel.toml` is expected to fail.

**Tried.** Under a cap each reminder goes 32 to 48 s after its cause. Drawing that from 8 to 48 s puts none off. It took the 300 boats from 33 to 34% down to between 18 and 29%.
But the early ones meet the volleys, and 120 boats were over the cap on 8 seeds of 16, for 4. It was dropped.
