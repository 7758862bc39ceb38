# D7: a made-up crowd held back a canary's alarm

**How it showed.** A captured boat swallowed a canary's reports and made up a thousand names. The flooded report that should go round it took up to eight minutes over three hops.

**Cause.** The liar kept the flood's pool empty, and its names stretched each relay's equal part, and its first wait, to minutes.

**Fix.** A boat's first alarm in ten minutes is *hurried*: each repeat waits 10 s at most. Only that boat's signature can cause it. A station has eight frames saved up for this, and earns one every
three minutes, so a true crowd's air stays bounded. A boat floods nothing without a missing-report list, so one that a neighbour lacks goes about once a minute at the least. With only the alarms hurried, one run of four still failed.

**Test.** `a_made_up_crowd_holds_back_no_alarm`, and `nor_the_list_from_a_neighbour_that_lacks_it`. On real daemons, shore now heard after 41 to 86 s in four runs.

**Cost.** In a true crowd of 900, a flooded alarm can take a quarter of the air until shore's next list ends it, and for about 50 s at most. In the long run it is under 2%. Lists that differ for long take up to 2.5% more.

**Second fix.** Flooded reports that were no alarm still waited for the stretched share, up to three minutes a hop. A boat's first in ten minutes is now hurried too, from savings of their own, so that they use up none of the alarms'.
Such a frame has 400 bytes, and waits while the boat is downloading. The tests are `nor_a_report_that_is_no_alarm` and `routine_reports_use_up_no_frame_that_is_saved_for_alarms`.

**Its cost.** By reckoning, flooded routine reports can take up to a quarter of the air of a true crowd of 900, for about 50 s, and under 1% more in the long run. A cap slows them in proportion.

**What is left.** The savings carry about a dozen reports. If dozens must be flooded at once, the rest wait for the stretched share. `nor_are_dozens_of_reports_held_back` is expected to fail.
A boat cannot tell made-up names from a true crowd, and 900 boats that each sent a full frame every 6 s would take 85% of the air.

**Tried.** Four times the savings for routine reports. All of 40 then left the relay within two minutes, where 30 did, and the test passes. But of 80, only 41 had. And 900 boats that each sent as that one did would take 27% of the air
for three minutes, for 13%. That moves the number at every true crowd's expense, so it was dropped.

**Not chosen.** Charging the pool only for what verifies: a liar can replay a true list.

**An independent check** played the first case on real daemons with both relays restarted under the attack. It held, in one run: shore heard after 67 s.

**A second independent check** read the second fix for a report that could block its queue, and found none: a report has 200 bytes at most. It saw no fix for what is left. To send freely what nobody is heard to repeat
fails against a liar that replays each report once, and larger savings only move the number.
