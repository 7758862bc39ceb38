# Z19: shore says for ever that a model is being repaired

**Seen.** In the recorder's run 6027. Version 2 was live, and no boat had ever run it. Its model was corrupted at shore, which was restarted several times before its scrub found that, 198 s later.
By then twelve releases had followed, and every station had cleared the delta away. `status` said "damaged on disk; being repaired" until the run ended, and nothing alerted.

**Cause.** Shore clears a delta away without reading the model that then becomes the only copy. And `bytes_lost` is only for the version on trial. By default shore keeps 64 deltas, so it takes that many releases, or a corrupt delta too.

**Fix.** `bytes_lost` is also raised for any live version but the factory's that shore has found corrupt, has for five minutes lacked the means to repair, and that no boat runs. Importing its bundle repairs it, and ends the alert.
Where the delta is not whole, `status` says "damaged on disk; needs a sound copy".

**Test.** `shore_says_when_bytes_are_lost::so_does_a_corrupt_one_that_was_never_staged`.

**Cost.** The alert also stands while a boat that only keeps the version as a fallback is out of range, or slow to send it. Shore still does not read a model before it clears the delta away, so the bytes can be lost as before.

**An independent check** saw the test fail without the fix. A corrupt model with a sound delta raised no alert. With both corrupt, the alert was back within 12 minutes of each of six restarts of shore.

**Still open.** That loss came again in the recorder's run 7202, which ended before the alert was due. `and_is_repaired_with_no_bundle` is expected to fail.
