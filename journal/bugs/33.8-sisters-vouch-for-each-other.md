# 33.8: two boats from one preloaded image ran a rolled-back release

**Found by** two independent checks that followed the factory's recipe.

**Seen.** The image was preloaded with version 2, which was then rolled back. Two new boats that heard only each other loaded it within a minute.

**Cause.** Each took the other for a station that would have told it of a rollback.

**Fix.** Preloaded stages only say what to build. See [832](../832-preloaded-stages-lie-apart.md), which also has the cost.

**Test.** `boats_from_one_image_switch_only_on_the_fleets_word_and_a_preload_must_be_whole`.
