# Z12: a boat that missed a rotation calls the new key retired

**Seen.** In the outside check's run 5003. `rollback`, on a boat that lacked the latest amendment, refused the rollout key that was in force: "is retired, or another fleet's". A crew that reaches an island would look for another key.
It need only import the amendments first, or a rollback that was signed at shore with `--out`, which carries them.

**Cause.** `read_key` has one message for every key but the one that this station expects.

**Fix.** The station cannot tell a newer key from another fleet's, so the message names each cause, and says to import the amendments.

**Test.** `a_boat_that_missed_a_rotation_says_how_to_make_it_take_the_new_key`. **Cost.** None.

**An independent check** read the two commands that give the message, and found nothing.
