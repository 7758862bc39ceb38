# `fit` rounds whole numbers above two billion

**Found by** an independent check of clients and connectors.

**How it showed.** The check saw once that `fit` changed a mask of -1e10, though it leaves whole numbers as they are.

**Cause.** A number counted as whole if a cast to 32 bits gave it back.

**Fix.** Every float beyond that range is whole too.

**Test.** `a_mask_of_huge_whole_numbers_is_never_rounded`.

**Cost.** None.
