# D10: a backup made the webhook's address readable by all

**Seen.** A config of mode 600 was 644 in the backup and in the restored station, in folders of 755.

**Cause.** The config is written anew, and was given the public mode.

**Fix.** It gets mode 600, and its folder 700.

**Test.** `a_backup_is_whole::and_no_other_user_can_read_its_config`. **Cost.** None.

**An independent check** looked at the modes of a backup, of the second place's copy, and of a restore under umask 0 into a folder that existed. The config and the keys were 600 in each.
