# 3.3: a switch on one track made another's revert late

**Seen.** By an independent check of the boat, on a disk that reads a model in 17 s. The fallback loaded after 32.4 s.

**Cause.** All tracks verify in one lane, and a verification was given up only for another of its own track.

**Fix.** While a verification is to replace a forbidden model, every other track's that is not is given up, and repeated afterwards. That covers a first load as well as a move forward. The check's script then reverted in 17.0 s.

**Test.** `a_switch_on_one_track_gives_way_to_a_revert_on_another`.

**Cost.** The other track reads its model again.
