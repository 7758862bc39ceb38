# The service record

**The problem.** A boat believed whatever lay in `data/`. With a sister's folder it ran a track whose label it never had. If she was on 0.2.0,
it also skipped its `check`, its stages and its hold. [Three rounds of fixes](bugs/2.100-a-sisters-data-folder.md) had each added a guess: from a memo's
number, from the stages, and from whether the fleet had had a rotation. A fourth made a boat that was enrolled again disown its detector, and was undone.

**The decision.** One record names the fleet, the boat and its key, has one serial number, and lies in both places. It lists the tracks that the boat
has run, the versions that it has loaded, and [shore's hold on the boat](420-a-hold-belongs-to-the-boat.md). It decides whose the folder is, and
[the store's README](../crates/store/README.md#whose-folder-it-is) has the table. etcd binds a data folder to its member in the same way. The
decision is a pure function, and the node keeps the record, so the simulator runs both. It never ran the old guesses, which read a number from a global.

| Attack | Answer |
|---|---|
| A boat that is enrolled again disowns its detector. | A foreign record gives duties and no rights. A rollback on its tracks runs `stop` at once and removes `current`, and nothing loads. Until `stop` has succeeded, the boat does not tell shore that it only relays. |
| The upgrade sends every boat to the factory model. | A folder with the boat's number is its own. One with no name is adopted, unless the second place has the boat's record. |
| A full disk takes the first record in the second place only, which then disowns the data folder. | The first record goes to the data folder first. |
| Both disks are full, so a sister's record stays, and each start wipes the marks of the boat's own loads. | The log takes the boat's record once, when every correction is on the disk. It counts until her record or her memo changes, so a folder that goes back to her is hers again. Removing her files would not do, since the boat's old record in the second place disowns a folder with no name. |
| The packaged program reads and writes the old files. | They are all still written, and are corrected in place in a foreign folder. What that program does under the boat's number stands. |
| The second place answers late. | The higher serial number wins. Its loads count as versions that the boat has fallen past, so a hold still applies. An order that the boat took for a new hold gets back the version that it began on. |
| The boat's key is damaged, so its own record looks foreign. | A key counts only if the licence names it. Otherwise the number decides. |
| A rolled-back version's `stop` is not set on a boat that never had the track. | There is no detector, so removing `current` is enough. |

**Options that were not taken.**

- **Name the boat in every file.** Each would need its own rule for a copy with no name, which is where the guesses came from.
- **Believe only the record, even in the boat's own folder.** The log takes a mark on a full disk, and a file cannot be replaced there. A crash between the
  two writes would then send a boat back a version. So in its own folder a boat believes both.
- **Put the record in the log.** A hold is saved every minute, and the log would grow by a sector each time.
- **Move each track's holds, and the crew's, into the record, and delete their rules for merging.** This was the plan, and it is wrong while a packaged
  0.3.0 can run. That program takes and ends holds, and does not raise the serial number. Two copies must therefore still be ranked by the order's own number, and a third copy
  would add no safety. The copies in the second place already name their boat, and the record now vouches for the one in the data folder. So only
  `sisters_folder.rs` and its global number for the store were deleted, and the change adds more lines than it removes.
- **Move the passed trials into the record.** The launcher writes them while no daemon runs, and no release by radio can replace it. They stay in `slots.json`,
  which has the boat's number. A new launcher keeps one more passed slot of each kind in reserve, and runs it when the only kept one is set aside.

**Bytes count wherever they verify.** The launcher starts the second place's copy of a damaged program or config. The daemon now copies that back before the node
verifies it. It reads each such release once more at a start, for at most a second.

**What it gains in availability.** A boat with a sister's folder used to start on the factory model. It now starts on its own last version, if she has that built.

**What it costs.**

- A boat with only foreign records starts on the factory model, as before. On a track whose label it lacks, it used to load version 1, and now leaves
  the detector alone. Any new rollback on that track, or a rotation, stops that detector, since the boat cannot be sure what it runs.
- A folder from 0.2.0 is believed at the first start of this release, whoever's it was. The deleted guess caught some of those, and had sent a sound boat back once.
- If `data/` is emptied and only 0.2.0 has run on it since, its loads do not count, and the boat moves to them again.
- A sister's folder from 0.2.0 can still bring her crew's hold, for up to 12 hours, and her kept slots if the boat has none. Those files have no name, and to drop a hold is the unsafe side.
- If that folder comes together with a second place that takes over half a second to answer, it is adopted.
- Each load, and each save of a hold on the whole boat, writes one more small file, and rewrites the second place's records. No revert waits for that.

**Tests.** The table in `service_record.rs`, `a_copied_disk_gives_no_rights.rs`, the tests that 2.100, 2.121, 4.109 and 4.120 expected to fail, and
[`there_and_back.py`](../verify/upgrade/README.md#there-and-back), which was run against both 0.2.0 and 0.3.0.
