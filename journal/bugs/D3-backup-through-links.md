# D3: `backup` and `restore`, run as root, wrote through links

**Seen.** With `data/records.b` and `data/lock` as links, each overwrote one file elsewhere and changed another's mode.

**Cause.** Any link was copied, and the copy was then opened as a store.

**Fix.** The only links that are copied are `current` and the spare ones, and only if they name a version's folder. Any other is refused by name. The original is read through
open folders, and without following links, so it cannot be changed under the command either. In `identity/` a link is read only if it has a name that is then parsed and checked, so that no
other file of root's can be carried into the daemon's folder. Set-user bits are dropped. `doctor` and `recover` had the same hole, which [A7](A7-root-locks-the-daemon-out.md) closes.

**Test.** `a_backup_is_whole::and_no_link_leads_either_command_to_another_file`.

**Cost.** A data folder with links of the operator's own inside it is refused. `data` itself may still be a link.

**An independent check** restored backups with links at `data/chunks`, `data/audit`, `data/charter.a`, a spare link, a draft and `sums.json`. Nothing outside was written or quoted. It also found that a killed `backup`, `restore`, `new-fleet` or `new-shore` left its keys in a hidden folder for good. That folder is now `driftnet-unfinished-…`, locked while its command runs, and removed by the next (`a_backup_is_whole::and_the_keys_in_one_…`, seen to fail). Nobody else has checked that mend.
