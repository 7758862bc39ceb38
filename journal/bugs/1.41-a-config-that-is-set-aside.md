# A revert is confirmed with old commands while a config is set aside

**Found by** an independent check of upgrades at sea. Two fixes met here, [1.1](1.1-a-look-back-loses-the-commands.md) and [the count of short runs](../267-counts-that-rescue-a-boat.md), and no release had it.

**How it showed.** Six short runs made the launcher set a kept config aside. A rollback was then carried out with the commands that this config had replaced, and the model ran on for 98 s.

**Cause.** The daemon knew that its commands might be stale only if it lacked a config that was kept or on trial.

**Fix.** One that is set aside counts too.

**Test.** `a_config_that_is_set_aside_still_gives_the_commands_for_a_revert`.
