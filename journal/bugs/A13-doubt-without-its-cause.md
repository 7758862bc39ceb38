# A13: a boat activated a version whose rollback its neighbour held

**Seen.** A boat could hear shore, and shore could not hear it. It saw that their records differed, asked in vain, and activated the version after
20 s. One whose `check` had begun before they met did not wait at all.

**Cause.** A rollback was sent only to a boat that was heard to lack it, and the boat asked itself about doubt only before `check`.

**Fix.** Hellos carry the newest rollback, and one of the three before it in turn: every third hello, or each one from a station with four
neighbours or fewer. The boat asks again before the swap, and waits there for what is left of its 20 s. It then verifies the model once more.

**Tests.** `a_boat_in_doubt_is_told_why`.

**Cost.** Once a fleet has had a rollback, those hellos are about 90 bytes longer, and 180 after a second: at most 360 bits a second for each station.
No format changed.

**What is left.** The wait must end, or a liar could hold a boat for ever. So a boat whose every such hello is lost still goes ahead, as does one that needs
an older rollback than those four. It has then not seen the rollback, and reverts when it does.

**Later.** That doubled what two boats that agree spend, and `comparing_costs_what_is_lacking_of_the_window` failed: 75,709 bytes against 40,000. A station with one to four neighbours, all
heard to agree, now sends only the newest rollback, in every third hello. A boat that it cannot hear then has one or two chances in its 20 s, and none at an older rollback.

**An independent check** confirmed what is left: with four newer rollbacks, the boat goes ahead. `or_one_that_is_older_than_the_newest_four` shows that, and is expected to fail.

A check of the later change found that the newest rollback still arrives in time if no hello is lost. That an older one does not is [W1](W1-a-pair-tells-of-no-older-rollback.md).
