# 28.2: a restore silently ends the rule of two people

**Found by** an independent check of suspected faults on real daemons.

**Seen.** The rule was switched on after the backup. After the restore and `token confirm`, a publisher staged its own release to every
boat, and nothing had named the rule.

**Cause.** The rule lived only in the log. The checkpoint showed that some order was lost, but not which.

**Fix.** The boats' [postscript](../810-a-postscript-beside-the-checkpoint.md) says whether the rule is on, and a restored shore enters it
again before it takes any stage. If no boat can say, `status` and `token confirm` say that it may be lost, until an admin gives `two-people
on` or `off`. `restore` always mentions it. A postscript never switches the rule off.

**Tests.** `the_rule_of_two_people_comes_back_from_the_boats_or_is_said_to_be_in_doubt`, and the swarm's `through_restores_and_rotations`.

**Cost.** A thief of the rollout key can switch the rule on. A `two-people off` that came after the backup must be given again.
