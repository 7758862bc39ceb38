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

**The parity was attacked** at a real shore. With one block corrupt and the delta gone from both places, `publish` was refused once, and built on the repaired model five seconds later. A parity file that hung or failed held up no build.
In one run the model's index was removed too, and no boat had the model two minutes later.

**Third fix.** That left four gaps. Each test was seen to fail without its fix.

| Gap | Fix | Test |
|---|---|---|
| The parity came up to a minute after a build or a start | It is due as soon as a model is built or repaired, and at a start, newest first | `and_is_repaired_with_no_bundle`, which was expected to fail |
| Only the index says which blocks are corrupt, and only a sound model could make it again | Shore keeps a spare index beside the parity, as every station does for the factory's | `even_if_its_index_is_gone_or_corrupt_too` |
| A block that was corrupted after the model was verified went into the parity, which then passed every check | The very bytes that go into the parity are hashed. To verify afterwards was tried first, and an independent check beat that with a repair in between (V36) | `no_parity_is_kept_of_a_model_that_is_corrupted_as_it_is_read`, `nor_of_one_that_is_repaired_as_it_is_read` |
| Hung parity files stopped every build. The scrub read the factory's in the lane for builds, and a removal, which builds wait for, took the version's parity too | At shore only the parity's own job touches those files. It also clears away those of versions that have gone | `no_build_waits_for_parity`, one for each cause, on a real daemon |

`so_does_a_corrupt_one_that_was_never_staged` now removes the parity too. Otherwise its model is repaired, and there is nothing to alert for.

**Its cost.** Shore reads a new model twice just as the release goes out, and each model's parity at every start. The spare index is one more small file, which an older program ignores.
A version's parity stays for up to a minute after the version. `publish` does not wait for the parity, and nor does the clearing of a delta, 64 releases later.

The recorder's run 7702 had lost a model that was corrupted 32 s after its build. It was played again with this fix, and broke no promise. Its timing differs at each run.

**What no design can avoid.** A model is lost if more of its blocks are corrupt than it has sound parity blocks, and its delta is gone from both places and from every boat. While the parity is being computed there are no such blocks.
Then fewer sound bytes are left than the model has, and many models fit them. The manifest's hash can tell which is right, but cannot find it. One more copy would only move the limit.
`and_its_parity` is expected to fail.

**An independent check** had a real shore make parity for five models of up to 70 MB, with odd sizes, and none was taken for corrupt.

For a model that is lost with `data/` alone, see [Z37](Z37-a-version-that-only-shores-data-folder-had.md).
