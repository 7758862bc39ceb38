# A13: a boat activated a version whose rollback its neighbour held

**Seen.** A boat could hear shore, and shore could not hear it. It saw that their records differed, asked in vain, and activated the version after
20 s. One whose `check` had begun before they met did not wait at all.

**Cause.** A rollback was sent only to a boat that was heard to lack it, and the boat asked itself about doubt only before `check`.

**Fix.** Hellos carry the newest rollback, and one of the three before it in turn: every third hello, or each one from a station with four
neighbours or fewer. The boat asks again before the swap, and waits there for what is left of its 20 s. It then verifies the model once more.

**Tests.** `a_boat_in_doubt_is_told_why`.

**Cost.** Once a fleet has had a rollback, those hellos are about 90 bytes longer, and 180 after a second: at most 360 bits a second for each station.
No format changed.

**Later.** That doubled what two boats that agree spend, so such a pair sent only the newest rollback, which was [W1](W1-a-pair-tells-of-no-older-rollback.md). And an independent check showed that
with four newer rollbacks, the boat went ahead.

**Second fix.** `sync/unasked_rollbacks.rs` fills those hellos as far as the hellos' share of the air allows: the newest 14, and one of the next three in turn. `or_one_that_is_older_than_the_newest_four` now passes.

**Its cost.** With 15 rollbacks, a lone station's hellos take 0.13% of the air at 2 Mbps, where they took 0.03%. In a crowd or a schedule nothing changes. No format changed.

**An independent check** found that 14 fit only with one neighbour or none, and that a pair's three older ones take 36 s to come round, of the 20 that a boat waited.

**Third fix.** A rollback that is new to a boat is proof, and no claim, that it was behind. So each is worth 20 s more, up to five minutes ahead, while a neighbour's digest differs (`is_behind`). Where the hellos' share has room, a second frame
carries all the older rollbacks in turn. `or_one_that_is_older_than_a_frame_holds` passes with up to 300 newer ones, and `and_of_older_ones_in_turn` with up to 40.

**Its cost.** Beside a liar, a boat that has just learnt of ten rollbacks moves forward after 200 s, for 20. A revert never waits, nor does a boat with no model wait longer. With over 15 rollbacks, a lone station's hellos take twice the air. No format changed.

**A second independent check** took `is_behind` out, and every test still passed (W6). They looked at the boat after 900 s, when one that had gone ahead had long reverted. They now look every second, and two fail without it.
`and_once_they_are_saved_until_its_patience_is_spent` does the same for a swap that waits, which holds up no revert. Tests also fail without the second frame, the turns in the last place, or the five minutes.
A liar with no key gains nothing by repeats. A thief with a retired key did gain ([W5](W5-a-retired-key-holds-a-release-back.md)).

**Still seen.** A boat went ahead if it needed an older rollback than the newest four, from a crowd, a schedule, or a few that agree and had since had a complete rollout. So did one that lost the few hellos with rollbacks.

**Fourth fix.** The rollout key signs a [summary](../../docs/internals/wire.md#records): the rolled-back versions, in runs, under one signature. Shore does so after each rollback, and so does `driftnet rollback`, wherever it is given.
Every station keeps the latest in its log, and puts it in every regular hello. A boat does not move forward to a version that it names, and gives up such a move.
So the hello that raises a doubt also brings the proof, and no wait has grown. A captured boat cannot sign one, and a replay is an earlier edition.

It is no record, and at first it started no revert. A new kind of rollback would do that too, but an older program would drop it, and go on running the version.

**Its tests.** `one_hello_proves_every_rollback`, where seven of ten failed with the rule taken out, as did `and_of_older_ones_even_then`. Also `shore_sums_up_its_rollbacks` and `a_rollback_by_hand_is_summed_up`.
Three real daemons on `links` had seven rollbacks and then a complete rollout, and one boat's frames were all dropped. Before the fix it activated version 2. After it, it stayed on version 1.

**Its cost.** A new statement, message and entry of the log, which older programs skip. Once a fleet has had a rollback, each hello is 74 bytes longer, and 2 more for each further run, up to about 400.
Hellos keep to their share, so they are rarer in a crowd. A release after three rollbacks is about 2% slower on a channel. These are seconds to the last boat, from seed 1 on:

| Fleet | Before | After |
|---|---|---|
| The bay, 15 MB | 302, 296, 301, 304 | 307, 306, 316, 297 |
| The same under a cap of 0.5 | 631, 633, 636, 627 | 640, 664, 641, 639 |
| The marina, 15 MB | 312, 320 | 325, 311 |
| The same under a cap of 0.5 | 698 | 683 |
| Kestrel's archipelago, 45 MB | 824, 809 | 820, 854 |

A thief of the rollout key can now hold boats back with no rollback in the audit log, until that key is rotated.

**An independent check** found two gaps. A revert could end on a version that the summary names (V19). It now passes over those: `nor_does_it_fall_back_to_a_version_that_the_summary_names`.
And `driftnet rollback` aboard counted only the rollbacks of releases that the boat still knew, so its summary could be taken for an earlier one (V20). It now counts all: `a_rollback_by_hand_outranks_the_summary_that_an_old_fleet_holds`.

**What no design can avoid.** Take a boat that has heard a station, but no frame of it with a proof that the boat can check. A captured boat could have sent just those frames, with no rollback anywhere.
The boat cannot tell the two apart, and beside the captured boat it must go ahead in time. So it does here too. To demand an answer does not help, since a liar gives none either.
That covers a boat that loses every hello with the summary, and one that has missed the rotation to the key which signed it.

**What else is left.** There the older fixes stand alone.

- A rollback that came by `import` has no summary, until a shore with the rollout key hears it or `driftnet rollback` is given again. `and_with_no_summary` is expected to fail.
- Under a cap, a crowd whose hellos can slow down no further puts it only in every third.
- It leaves out what lies behind some 160 runs, or fewer if the numbers are far apart.
- A rotation ends the summary. The sixth fix, below, says when a boat may then go back to the version.

**The mend of V19 was attacked** on the bench. The revert passes the version over whether the summary comes with the rollback, before it or just after, and after a restart or `recover`.

**Fifth fix.** A boat that already ran the version went on running it. A boat's ledger now takes the summary for the rollback of each release in it, so it reverts as for any other, and V19's own rule is gone.

- The key that signs a summary can sign those rollbacks, so nobody gains a power. A retired key's counts for nothing once the rotation is heard.
- A replay names only what was rolled back, and that stays so.
- One that is the only proof against a release is kept whatever its edition ([V32](V31-a-summary-is-not-heeded.md)). It is saved at once, in both places, and the boat logs `heard_rollback`. `recover` and `guard` heed it. A thief can cause one such save for each release.
- The delta stays on the disk, so after a thief's summary and the rotation the boat builds the version again with no download.
- A thief could now revert a fleet with nothing in the audit log. So shore, which goes only by records, raises `unrecorded_rollback` after two minutes.

**Its tests.** `a_boat_that_already_runs_the_version_reverts` and the three after it, `nor_one_that_only_a_summary_names` with real daemons, and `one_whose_rollback_does_not_follow_raises_an_alert`.

**Its cost.** A new kind of entry in each place, which older programs keep and skip, and a new alert. Nothing changed on the air.

**Sixth fix.** A rotation ends the summary, so a boat that had no other proof went back to the version until the new key's summary came. A rotation now keeps no stage of a release that is rolled back.
So the record that takes the proof away also takes away the leave to run the version. A thief's summary is in no export, so the stages that it held back are kept.

**Its test.** `nor_does_it_go_back_between_a_rotation_and_the_new_keys_summary`. As an expected failure, its rotation was made by someone who had no rollback. That story is now `even_if_the_rotation_was_made_without_the_rollback`, and is still expected to fail.
`a_recall_says_whether_it_was_staged_though_a_rotation_drops_the_stages` is for the dashboard.

**Its cost.** After a rotation, `status` and the metrics show such a release as staged to 0%. The audit log still has its stages, and the dashboard's recall has a new field, `was_staged`. No format changed on the air or the disk.

**What it leaves.** All of these need a boat that is not heard, and end when it hears the new key's summary.

- The export lacked the rollback, as with one from an island. No design can mend that. The boat then hears the very bytes that it would if a thief had signed the summary, and there it must run the version: `no_key_but_the_one_in_force_starts_a_revert_and_a_rotation_undoes_a_thiefs`.
- An earlier rotation kept the stage, and the rollback came between the two. A rotation speaks only of the epoch that it closes. `or_the_version_was_staged_before_an_earlier_rotation` is expected to fail.
- The rotation comes before the revert has cleared the version away. It is then a fallback again, which needs no stage. A revert that is under way mostly ends, and the boat goes back at its next start. `or_the_rotation_comes_during_the_revert` is expected to fail.

The last two could be mended by a rotation that lists the rollbacks. That is a new format of the one record which older programs cannot skip, and it was not built.

**The summary's bytes (open).** `comparing_costs_what_is_lacking_of_the_window` allows two boats that agree 40 kB in ten minutes, and has no summary. They spend 37 kB there, and 78 kB with one of 31 runs: `even_with_a_summary_in_the_hellos` is expected to fail.
A pair cannot send it only when it is needed, since the boat that needs it is never heard. And in every hello its signature alone is 19 kB.

Two ways to spend less were built, and dropped. With the summary in place of the rollbacks, in every hello, the pair spent 62 kB. With it in only every third they kept to the 40 kB, but four hellos of six then misled
a boat that is not heard, and `from_a_lone_station_a_pair_or_a_crowd` failed. That would run a rolled-back model to save 0.03% of the air.

**The fifth fix was attacked.** A summary alone had the version off within 30 s in 32 mixes of a hung disk, a stuck `current` and a hung `activate`. A number that was rolled back before it was published still ran after a rotation.
The older program started on such a second place, obeyed a rollback, and kept the entry. What was found is in [V31](V31-a-summary-is-not-heeded.md).
