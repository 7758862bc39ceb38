# 40.11: a boat drops a kept config whose stage a rotation has voided

**Found by** an independent check of the operator's tools, in two ways.

**Seen.** A config that moved the radio was staged while the export was on its way to the root key. After the rotation, a restart
dropped it, and the boat never heard the fleet again. Where shore had signed the stage again, a new data folder did the same.

**Cause.** The launcher starts a program or a config only if a stage that stands includes the boat, even one that has passed its
trial. A model needs none to be kept. And the second place's copy of the stage is written only at a start, a keep or a rollback.

**Fix.** The voided stage in the second place's copy of a kept release now counts, and is not overwritten for lack of another. It is
truly signed and names the boat, so a sister's data folder still gives no rights. A release that the rotation withdrew, or that is rolled back,
is refused as before.

**Rejected.** Asking for no stage of any release from before a rotation would let a copied folder start a config that was never meant for the boat.

**What is left.** A boat whose second place had no room for the copy, or cannot be read, still drops the release.

**Test.** None yet in the project. The two scripts that found it hold on real daemons.

**Cost.** One more read of the second place, at a start that would otherwise be refused.
