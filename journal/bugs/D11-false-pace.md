# D11 and E10: a schedule's pace outlasted it

**Seen.** A captured boat announced a false schedule for 60 s and was killed. On 4 seeds of 400, 20 MB then took 561 to 775 s, for 380 in peace
and 560 allowed (D11). With no liar, each schedule began 0.3% slower than the last, up to half speed (E10).

**Causes.**
- The next schedule took its pace from the last, unchecked. Only the coordinator's own turns are timed, and in a strait it may never have one.
- A false pace that is too *quick* makes every turn late. Boats took that for interferers, and then avoided each other for good: senders
  that are never tried together give no trial to the contrary.
- The cached pace had its slack already, and was given it again.

**Fixes.** A cached pace is taken unchecked only within a tenth of the nominal. Otherwise the probe times its batches, and the quicker figure counts.
What was learnt of interferers is forgotten when the pace turns out to have been over 1.3 times too quick. The slack is added once.

**Tests.** `the_next_schedule_learns_nothing_from_a_false_one`, `however_many_follow_each_other`, and a unit test in `interferers.rs`. The four seeds take 435 to 466 s.

**Cost.** On a radio that is over a tenth slower than it says, every schedule begins with batches, and not only the first in ten minutes.
A liar can still leave behind a pace that is a tenth too slow, until the coordinator has a turn.

**Not done.** Caching only what a boat measured itself. The next coordinator is seldom the last one, so it would probe amid traffic, as with no cache.

**An independent check** played 30 fresh seeds of the liar, and 12 under a cap of 0.5. All held: 382 to 466 s, and 388 to 450 s for 395 in peace. With no liar, three releases in a row
kept a pace within 0.5% of the truth on 12 seeds. It did not play a longer run of schedules than the test's.
