# 17.53: a made-up crowd delays a backlog by hours (open)

**Found by** the swarm. [L8](L8-a-liar-delays-a-backlog.md) has the story and the earlier attempts.

**Cause.** A liar empties the reminders' pool by repeating a true record, and its made-up names stretch each boat's equal part.

**The attempt that failed.** Under a cap on a channel, reminders drew on [the radio's account](../354-one-account-for-the-radio-again.md) in place of their pool. The backlog then took 1,240 to 1,680 s on four seeds, for 4,400 and 6,400 s on two.
The test allows 1,200 s, so it still failed. By reading, one false digest would also have a true crowd spend the whole account on reminders, and so slow its pulls and reports. It was dropped.

**Test.** `and_beside_one_that_also_makes_up_a_crowd_and_repeats_a_record` is expected to fail, with a ceiling of eight hours.
