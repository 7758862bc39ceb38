# 40.38: a part whose name ends in -ed or -ing hides another's score

**Found by** an independent check of [the families of parts](../976-parts-come-in-families.md), on real daemons, before they were released.

**Seen.** `class: buoy`, `score: 0.2`, `class: seaweed`, `score: 0.97` gave shore 0.97. So did `camera: forward-facing` and `camera: rear-facing`.

**Cause.** Such a word was taken for a state, as in `opening camera`, and counted as no sibling unless its line had `=`.

**Fix.** A participle is a state only in a phrase with no `:` or `=`, and always counts as a sibling.

**Test.** `a_setting_that_varies_heads_the_sections_of_parts`.

**Cost.** Differing scores around both `opening camera` and `closing camera` are refused.
