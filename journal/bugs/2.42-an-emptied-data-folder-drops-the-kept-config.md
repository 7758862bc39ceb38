# 2.42: after an emptied data folder refills, the next start drops the kept config

**Found by** an independent check of upgrades at sea.

**How it showed.** `data/` was emptied under the daemon, and refilled. The boat then restarted out of range, and stayed
on its own config instead of the release that it had kept.

**Cause.** It takes the fixes of 2.2 and 2.10 together. The release's folder comes back, but `data/slots.json` does not.
`SlotsFile::read` in `crates/launcher/src/slots_file.rs` takes that for the operator's reset, and the second place's
copy is overwritten.

**An attempt that failed.** Copying `slots.json` back in `kept_configs::restore` did not help, since the release comes
back by radio.

**Fix.** The launcher leaves the mark `slots.saved` beside the file, and an emptied folder loses both. Only a file that is
missing while the mark is there means a reset.

**Test.** `to_remove_the_file_starts_afresh_and_to_empty_the_folder_does_not`.

**Cost.** One empty file. It needs the new package, as the bug does.
