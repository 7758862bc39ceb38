# 14.60: `status` says "No model runs" of a boat whose `stop` failed

**Found by** an independent check of clients.

**Seen.** A track's line in `status`, and its tab on the dashboard, said "No model runs on 1 boat" while that boat's detector still had the rolled-back version.

**Cause.** The line counted every boat with `no_model`. That flag also covers a failed `stop`, and a detector that has confirmed nothing for five minutes. Either may still run a model.

**Fix.** Only a boat that has stopped its detector, and is not listed as unreverted, is said to run no model. Of the others, the line says that no model is confirmed.

**Test.** `a_webhook_is_called_until_it_takes_word_of_a_boat_that_could_not_revert` reads the line before and after `stop` succeeds.

**Cost.** None.
