# When to stop an outgoing detector

**The problem.** A config that changes `activate` may start another service, and nothing ever stopped the one that it left
([40.30](bugs/40.30-a-failed-configs-detector-runs-on.md)). A boat cannot tell two services from two spellings of one. So the outgoing `stop` may be
just what is needed, or may turn off the sound detector in the middle of a survey.

| When the outgoing `stop` runs | What comes of it |
|---|---|
| At the change of commands | A config does not ask `may_switch`, so a shared service stops at any moment, and again at each failed trial. Not built. |
| When the model that it left is rolled back | Two services may run for months. If the boat has moved on by then, the rollback of an old model stops a sound new one. Kept only for a `stop` that has failed, and for withdrawn commands. |
| Ahead of the next command that replaces the model | Chosen. `may_switch` has said yes by then, or it is a revert. Until then both services have the same model, so the node's watchdog covers both, and neither the node nor the simulator changes. |

**The 30 seconds.** All outgoing `stop`s run side by side, within the four seconds that one has. They share the call's abort, so the
watchdog interrupts them as it would the load. Beside the boat's own `stop` they run at the same time, and not before it. With one that
hangs, the first build loaded its fallback 4.0 seconds after it had heard the rollback.

**A shared service may not come back.** Say that the old commands were `systemctl restart` and `systemctl stop`, and the new ones only ask the
running service to reload. After the old `stop`, the new `activate` would fail for good, long after its trial. So a load that fails after an
outgoing `stop` runs the outgoing `activate`, and is tried once more. Only an `activate` that has worked and is not withdrawn is used so. For the same
reason a boat whose commands are `true`, which is the manual's way to give up control, stops nothing.

**A failed `stop` does not fail the load.** It may have failed only because it found nothing to stop, or be the very slip for which its config was
thrown out. To insist on it would let one bad config keep a boat from ever confirming a model.

**Which sets count.** Those whose `activate` differs. To ask that `stop` differ too would miss two services that one `stop` ends by a pattern.

**A wrong guess.** The first build asked the node whether the detector might have another version than the one being loaded. At a start, the node counts
every version that has ever loaded, and after any rollback it suspects one more. So the outgoing `stop` ran at the change of commands after all, which
the new tests showed. Each set now records the folders that it was given.
