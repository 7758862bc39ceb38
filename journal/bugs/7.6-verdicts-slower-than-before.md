# Several verdicts were slower, or cost more boats, than in 0.1.0

**Found by** a comparison of the tests with those of 0.1.0 (entry 107).

**How it showed.** A release that stops `health` took five minutes to recall, for four. A flattering third canary cost
three more boats, for one. Two liars among nine cost a good release an extra draw. Silent canaries alerted after 26
minutes, for 25.

**Cause.** Shore waited two minutes before a draw that it already knew it needed, and always drew at least three boats.
Two accusing tosses were a doubt in a stage of any size, and counted in full against a pass. The alert's own delay of a
minute came on top of the 25.

**Fix.** A lot that alone stands between a doubt and a recall is drawn at once. Two fallen canaries of three get one more
boat. Two tosses are a doubt only in a stage that cannot pass without their boats, and a pass leaves out the two most
damning as it does the two most flattering. The alert begins two minutes earlier.

**What failed.** With one more boat alone, two liars of three needed a third draw, and their good release missed its 26
minutes. So a second draw makes up the size that two draws had.

**Tests.** Four tests of `what_the_last_judge_did_better`, in `parts`, were expected failures or had looser limits, and
pass. Three of `doubt_is_not_forgotten` have their 25 minutes back.

**Cost.** A release that harms just two canaries of eight or more goes on to the next stage with no extra draw. An island
that is away for 24 minutes alerts.

**What is left.** A gross fall is recalled no sooner, since 30 s of settling and a beat of 40 s come first. Five low
canaries beside four that restart take up to 90 s, for 60. `liars_all_over_the_fleet_cost_a_good_release_no_time` is
expected to fail, since four fallen boats must hold a stage.
