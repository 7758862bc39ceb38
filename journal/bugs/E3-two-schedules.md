# E3: two releases at once broke the cap

**Seen.** A boat returned for one release as shore published the next. Two schedules ran side by side for two minutes, and a radio between them was 71% busy under a cap of 50%.

**Cause.** Each schedule has its own rests, and a boat that was engaged with one large delta never joined another's.

**Fix.** Under a cap, of two schedules that are both moving something, only the older goes on, whatever their hosts.

**Test.** `two_schedules_that_meet_do_not_run_side_by_side`.

**Cost.** The two releases go one after the other. In that story the returning boat has the newer one after about 790 s, for 500 to 650.

**The round or two in which they meet** was still over the cap, on one seed in thirty. The boat between them was deaf to the other schedule's beacons, since its own sender drowned them.
But it hears the other's symbols in its rests. It now tells its own sender that it is late, which stops the turn. Anyone can send symbols in a rest, so that is done for half a minute, and then for a tenth of the time at most.
`a_cap_holds_even_in_the_round_in_which_two_schedules_meet` has a story that provokes it: 16 seeds of 48 were over the cap, by up to 61%, and now none is. The first story had none in 220.
About one seed in 300 still was, so the complaint is now [a request for a pause](E13-more-runs-over-the-cap.md).

**Still open.** A radio whose carrier sense reaches further than its frames is busy with a schedule, or a probe, that it cannot hear. With a sense of 2 that story reaches 85%, until the schedules do meet. With the pauses, 11 seeds of 20 are over, at up to 63%.
`a_cap_holds_between_two_schedules_that_are_sensed_before_they_are_heard` is expected to fail. A program that only has a socket cannot see carrier sense, and if the spells do not overlap, no symbol is even late.
Only rests that the whole fleet keeps at all times would end that, and they need a common clock that is right to a few milliseconds with no schedule to measure the latency.

**An independent check** played 12 false schedules of any age under a cap of 0.5, and a second release beside a boat that loses nine frames in ten. It held: no radio was over 46% busy,
the liar cost at most the minute that it talked, and the second release took 472 and 647 s, for 486 and 410 before the fix.
