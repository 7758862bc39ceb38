# E15: two boats took over half an hour to be rid of two sick versions

**Seen.** In the swarm's story 93001000. Two sick versions were staged by hand, one for both boats and the newer for one. Shore alerted after 533 s, recalled the newer at 1,348 s and the older at 1,815 s.
The boats had fetched a good version by 2,033 s, which is too late for the story's 30 minutes. Both verdicts were right.

**Cause.** Each version ran on one boat, and the only other boat was unhealthy too, which is what a storm looks like. Shore believes one boat's word of a storm until the doubt has lasted 15 minutes.
That is a row of [L3](L3-the-same-evidence.md), and it stays. The boat that reverted then could not accuse the older version for five minutes ([B5](B5-cascade.md)).
After each of those waits, shore waited two minutes more for the storm to clear. But no boat had recovered: shore had only ceased to believe in the storm.

**Fix.** That wait is for the last victims of a storm that is clearing. It does not apply while every boat that shore has heard is still unhealthy.

**Tests.** `silence_and_restarts_hide_no_sickness::two_boats_on_two_sick_versions_do_not_wait_for_a_storm_to_clear`, and the story itself, as `crates/lab/tests/found/93001000.toml`.
Its recalls come at 1,249 and 1,617 s. Under six sets of dice it was late four times before, and never after.

**Cost.** Where one boat is outside the stage, a storm now recalls a good version if it lasts 15 minutes and 20 s. Before, it took 17 minutes. Two sick versions in a fleet of two still take 24 minutes, with an alert.

**An independent check** played 120 drawn storms at shore alone, in which the other boats went silent, restarted, or lost their model or their score. Eleven recalled a good release with or without the fix, two of them now 80 s sooner.
One more does only with it: the only boat outside the stage gave no score for 92 s of a storm of 274 s. So the 15 minutes above hold only while that boat has a score.
