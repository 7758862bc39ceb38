# Root's `backup` copies any file through a link that is named like a rollout key

**Found by** an independent check of upgrades, backups and keys.

**How it showed.** Shore's user made `identity/rollout-old.key` a link to a file that only root could read. `backup`
copied it, and a restore gave it to that user.

**Cause.** The copy relied on a later check of every rollout key. [Fix
21.8](21.8-a-spoilt-retired-key-blocks-rollbacks.md) made that check pass over unreadable ones.

**Fix.** A rollout key that is read through a link is parsed at once.

**Test.** `and_no_link_leads_either_command_to_another_file`.
