# E3: two releases at once broke the cap

**Seen.** A boat returned for one release as shore published the next. Two schedules ran side by side for two minutes, and a radio between them was 71% busy under a cap of 50%.

**Cause.** Each schedule has its own rests, and a boat that was engaged with one large delta never joined another's.

**Fix.** Under a cap, of two schedules that are both moving something, only the older goes on, whatever their hosts.

**Test.** `two_schedules_that_meet_do_not_run_side_by_side`.

**Cost.** The two releases go one after the other. In that story the returning boat has the newer one after about 790 s, for 500 to 650.

**Still open.** It takes a round or two for the schedules to meet and become one. On one seed in thirty a radio is over the cap meanwhile (55%), where it was on over half.
`a_cap_holds_even_in_the_round_in_which_two_schedules_meet` is expected to fail. Only rests that the whole fleet keeps at all times would end that, and they need a common clock
that is right to a few milliseconds with no schedule to measure the latency.

**An independent check** played 12 false schedules of any age under a cap of 0.5, and a second release beside a boat that loses nine frames in ten. It held: no radio was over 46% busy,
the liar cost at most the minute that it talked, and the second release took 472 and 647 s, for 486 and 410 before the fix.
