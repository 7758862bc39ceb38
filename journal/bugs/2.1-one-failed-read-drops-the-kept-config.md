# 2.1: one failed read drops the kept config

**Found by** an independent check of the boat's core.

**Seen.** After one EIO on `slots.json`, or on the release's file, a boat out of shore's range ran on its own config.
That lacked a track's commands, so a rolled-back model kept running.

**Cause.** The launcher took a failed or slow read for "nothing is kept", and a failed verification for a refusal. It
never asked again.

**Fix.** The slots are [a memo in both places](../265-absent-is-not-unknown.md). Each question to the packaged program
is asked twice. Whatever still fails is asked again in the background, and the daemon is restarted once there is an
answer. A program that came by radio also verifies a config that the launcher skipped.

**Tests.** `a_config_that_could_not_be_read_for_a_while`, and `no_one_file_breaks_a_promise`.

**Cost.** The launcher depends on the store crate. A slot that never verifies costs two short processes a minute.

**What is left.** The launcher of 0.2.0 starts the packaged program if it cannot read `slots.json`. No release by radio
can mend that.
