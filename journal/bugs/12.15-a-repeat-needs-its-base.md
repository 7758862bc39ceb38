# 12.15: a repeated publish fails once its base is withdrawn

**Found by** an independent check of restores.

**Seen.** Shore held the version whole, and a repeated `publish` said that it lacked it.

**Cause.** The repeat looked up the base even with nothing to pack.

**Fix.** It demands the base only to pack.

**Tests.** `a_publish_can_be_repeated_once_its_base_is_withdrawn`.

**Cost.** `base` is null in the JSON of such a repeat.
