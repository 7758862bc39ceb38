# V5: a rollback that was saved with an import was taken for settled

**Seen.** By an independent check of [G1's fix](G1-a-restart-stops-a-sound-detector.md), which brought it. A data folder was put back under a detector that ran version 2. Before the first load the boat heard the rollback of 2,
while an import waited for the log. The daemon restarted, and `activate` kept failing. It never ran `stop`.

**Cause.** The note that a rollback is unsettled was written only by a save that had nothing refusable in it.

**Fix.** Every save writes it. **Test.** `a_rollback_that_is_saved_together_with_an_import_is_unsettled_too`. **Cost.** None.

**An independent check** saw the test fail without the fix. It then imported the rollback itself, and a rotation, before the first load, and restarted the daemon. `stop` ran in time for both. Those are now the next two tests.
