# 2.42: after an emptied data folder refills, the next start drops the kept config

This bug is open.

**Found by** an independent check of upgrades at sea.

**How it showed.** `data/` was emptied under the daemon, and refilled. The boat then restarted out of range, and stayed
on its own config instead of the release that it had kept.

**Cause.** It takes the fixes of 2.2 and 2.10 together. The release's folder comes back, but `data/slots.json` does not.
`SlotsFile::read` in `crates/launcher/src/slots_file.rs` takes that for the operator's reset, and the second place's
copy is overwritten.

**An attempt that failed.** Copying `slots.json` back in `kept_configs::restore` did not help, since the release comes
back by radio.

**What a fix might be.** A mark beside `slots.json`, which an emptied folder loses too. Only a file that is missing
while the mark is there would mean a reset.

**Test.** `an_emptied_data_folder_drops_the_kept_config_at_the_next_start`, in `verify/open-bugs/test_upgrades.py`, is
expected to fail.
