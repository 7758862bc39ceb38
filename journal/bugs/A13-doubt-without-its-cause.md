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

**What is left.** A boat whose every such hello is lost still goes ahead. So does one that needs an older rollback than the newest four, from stations that send no second frame: a crowd, a schedule, or a few that agree and have since
had a complete rollout. It has then not seen the rollback, and reverts when it does. `and_of_older_ones_even_then` is expected to fail.

**Why no fix is whole.** With no proof the wait must end after 20 s, or a liar could hold a boat back for longer than is promised. So the boat needs proof by then, from a station that cannot know what it lacks.

- A list or bitmap of the rolled-back versions is short, but is only a claim. A liar could make it of any version.
- Each rollback's signature takes 64 bytes. Thirty of them every 12 s are 190 kB for a pair in ten minutes, where 40 kB are allowed.
- One summary signed by shore would lift the limit on their number. It would be a second kind of rollback for every station to keep and for a rotation to void, and was not built.
  Nor would it help where the hellos are lost, or are 30 s apart, as in a large crowd.

**A second independent check** took `is_behind` out, and every test still passed (W6). They looked at the boat after 900 s, when one that had gone ahead had long reverted. They now look every second, and two fail without it.
`and_once_they_are_saved_until_its_patience_is_spent` does the same for a swap that waits, which holds up no revert. Tests also fail without the second frame, the turns in the last place, or the five minutes.
A liar with no key gains nothing by repeats. A thief with a retired key did gain ([W5](W5-a-retired-key-holds-a-release-back.md)).
