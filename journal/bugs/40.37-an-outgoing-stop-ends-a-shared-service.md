# 40.37: an outgoing `stop` ends a service that the boat still needs (partly fixed)

**Found by** an independent check of [the fix for 40.30](40.30-a-failed-configs-detector-runs-on.md), on real daemons. That fix brought it, in four forms:

1. The boat's `activate` asks a running server to load. A config with a slip in its `activate` fails its trial. At the next switch its `stop` ends the server,
   and does so again before every retry. The boat has no model, even if someone starts the server.
2. A failed config gives one track the `stop` of another. That track's next switch turns the other's detector off.
3. The new `activate` waits for a server that the outgoing `stop` has ended. The revert takes 63 seconds, although the bad model is stopped at once.
4. If the boat's own `activate` rejects a model, the second try runs the `activate` of a config that has been rolled back.

**Cause.** A boat cannot tell whether two sets of commands reach one service or two.

**Fix.** The `stop` of commands that have never worked no longer runs at a switch. It waits until the model that they were given is rolled back, and then runs once.
That mends the first form at a switch, and by reading the second too.

**Left.** At that rollback the first form still leaves the boat with no model, until something starts the server. Forms 3 and 4 are as they were.
To leave such a `stop` out would bring 40.30 back, since an `activate` can start a service and then fail. To refuse a rolled-back config's `activate` would turn the fourth form into the first.
We kept the fix, because a rolled-back model that runs on unseen is worse than a boat that reports that it has none.

**Tests.** `commands_that_never_worked_stop_nothing_at_a_switch` and `and_only_once_at_a_revert`. [Three tests of what is left](../../verify/open-bugs/test_outgoing_commands.py) are expected to fail.
