# Z19: shore says for ever that a model is being repaired

**Seen.** In the recorder's run 6027. Version 2 was live, and no boat had ever run it. Its model was corrupted at shore, which was restarted several times before its scrub found that, 198 s later.
By then twelve releases had followed, and every station had cleared the delta away. `status` said "damaged on disk; being repaired" until the run ended, and nothing alerted.

**Cause.** Shore clears a delta away without reading the model that then becomes the only copy. And `bytes_lost` is only for the version on trial. By default shore keeps 64 deltas, so it takes that many releases, or a corrupt delta too.

**Fix.** `bytes_lost` is also raised for any live version but the factory's that shore has found corrupt, has for five minutes lacked the means to repair, and that no boat runs. Importing its bundle repairs it, and ends the alert.
Where the delta is not whole, `status` says "damaged on disk; needs a sound copy".

**Test.** `shore_says_when_bytes_are_lost::so_does_a_corrupt_one_that_was_never_staged`.

**Cost.** The alert also stands while a boat that only keeps the version as a fallback is out of range, or slow to send it. Shore still does not read a model before it clears the delta away, so the bytes can be lost as before.

**An independent check** saw the test fail without the fix. A corrupt model with a sound delta raised no alert. With both corrupt, the alert was back within 12 minutes of each of six restarts of shore.

**Seen again.** That loss came again in the recorder's run 7202, which ended before the alert was due.

**Second fix.** Shore keeps parity for each model that it has built, as every station does for the factory's. Once a minute it makes the parity of each new model, and checks that of one other. A repair uses it last.
To read a model before its delta goes would not do, since it can be corrupted a moment later.

**A first attempt** made the parity as a step of the scrub. The swarm's stories 1001352 and 1003102 then settled 25 s and 13 s late, a test of the forecast failed, and an expected failure of V9's passed.
The step was in the lane for builds, and put off the rest of the scrub. Its answer also began a review, which moves every later one. So the dice were thrown anew from the first minute on.
Now it is a job of its own, in a lane that shore has no other use for, and its answer begins no review. The histories of both stories are the same as without it, byte for byte.

**Its test.** `once_shore_has_had_a_model_for_a_minute_its_parity_repairs_that` fails without it.
The recorder's run 7202 was played again, and lost no model. But it corrupted none of shore's but the factory's, so it shows little. It broke one check: a paused boat was ended by SIGHUP, about when the shell that had begun the run closed.

**Its cost.** 3% more disk for each of shore's models, and two blocks at least. Each is read twice more, once, and one parity file is read each minute. That shares the disk with whatever shore is sending.
The file is new. An older program ignores it, and leaves it behind when it removes the version. So may a kill during a removal.

**Still open.** Any spare copy can be corrupted too. A model is lost if more of its blocks are corrupt than it has sound parity blocks, and its delta is gone from both places and from every boat.
So is one that is corrupted before its parity is made, a minute or so after the build or after shore starts, if its delta goes before the repair. `and_is_repaired_with_no_bundle` strikes after 10 s, and is expected to fail.
To make the parity as the build ends would narrow that, but would use the disk just as the release goes out. It has not been tried.

**The parity was attacked** at a real shore. With one block corrupt and the delta gone from both places, `publish` was refused once, and built on the repaired model five seconds later. A parity file that hung or failed held up no build.
In one run the model's index was removed too, and no boat had the model two minutes later.
