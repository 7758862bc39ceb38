# A3: a detector that restarted loaded the rolled-back `current`

**Seen.** On a read-only disk a boat reverted, or was stopped. Its detector restarted and ran the rolled-back model for good, while status named another.

**Cause.** A command that succeeded was taken to settle what the detector has, though `current` had not moved.

**Fix.** The detector may always have what `current` leads to. While that is forbidden, the fallback is verified and loaded again every 15 s, or `stop` runs every 20 s, and once more
after the link has moved. The boat tries to remove the link meanwhile. Status names no version, and a repeated `stop` is reported as one that may not last. The ONNX recipe starts with no model.

**Tests.** `however_often_the_detector_restarts_on_a_current_that_cannot_move`, in `a_forbidden_model_is_replaced_or_stopped`.

**Cost.** On such a disk the model is read and reloaded every 15 s, and the boat gives no health score, until the disk is mended. `stop` in a boat's status can be `repeated`.

**An independent check** ran 2,300 random stories on the bench, which mix rollbacks, hung writes, a stuck `current`, holds, kills, orderly ends and a detector that restarts, fails or hangs. No rolled-back model ran for 30 s, and status never named another while it did. `guard` refused a rolled-back `current` with the daemon running, paused and dead.
