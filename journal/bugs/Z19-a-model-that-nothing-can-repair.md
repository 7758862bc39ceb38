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

**An attempt that was not kept.** Shore was given parity for each model that it has built, as every station has for the factory's. The scrub's next round made it, and the repair used it. It took about 50 lines, and 3% more disk.
A model and its delta, both corrupted 70 s after the build, were then repaired with no bundle. `and_is_repaired_with_no_bundle` strikes after 10 s, before the parity is made, and still failed. The tests of real daemons passed.

But it changed the timing of simulations from the scrub's first round on. The swarm's stories 1001352 and 1003102 then settled 25 s and 13 s late.
Over eight shifts the first also missed its limit without the parity, and the second did not. A test of the forecast failed, and an expected failure of V9's passed. Those two were not traced, so the change was left out.
It is still worth trying, perhaps only for models whose deltas the boats have cleared away. To read a model before its delta goes would not do, since it can be corrupted a moment later.
