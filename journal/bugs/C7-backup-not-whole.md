# C7: `backup` exited 0 without the keys, or without files of the model

**Seen.** Keys that were links were copied as links. A model's own `*.draft` or `dashboard.url` was left out of every version.

**Cause.** Every link was copied as a link, and the rule for the store's drafts was applied at every depth. Nothing checked the copy's keys or models.

**Fix.** A linked key is copied as a file. Drafts are left out only where the store makes them. The copy is then checked as in [C8](C8-damaged-backup.md).
What only the second place holds goes into the copy's log.

**Test.** `a_backup_is_whole::with_keys_that_are_links_and_models_with_any_names`. **Cost.** See C8.

**An independent check** made and restored backups while twenty releases were published and five rolled back. All were whole. `restore` onto a mount point failed, and left the keys beside it. It now drafts inside a folder that is its user's own, and lets `lost+found` stay (`and_it_can_be_restored_to_the_top_…`, seen to fail). Nobody else has checked that mend.
