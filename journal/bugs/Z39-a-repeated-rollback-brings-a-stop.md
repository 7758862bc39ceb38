# Z39: a rollback that is given again stops a sound detector

**Seen.** In the recorder's run 7804. A boat started with both places hung, after a rotation. Before its first load it was given a rollback that it had long known. It ran `stop`, and had its model again 1.2 s later.
Staged, that happens on 1e99b45 too, and on neither program without the second order.

**Cause.** After a rotation the same order makes another record, as in [Z36](Z36-one-recall-is-told-twice.md). A new record before the first load makes the boat doubt its disk, and where neither place can note when that began, `stop` comes at once.

**Test.** `a_rollback_that_is_given_again_stops_no_detector` is expected to fail.

**Open.** It was found in the last runs, and no fix has been tried. A record that forbids nothing new need raise no doubt.
