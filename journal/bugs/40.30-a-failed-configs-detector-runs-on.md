# 40.30: the detector that a failed config started runs on with a rolled-back model

**Seen.** By an independent check of the operator's tools, on real daemons. A config's `activate` stopped the old service
and started a new one. Its `health` had a slip, so the boat went back by itself, and the old `activate` started the old
service again. The model was then rolled back. The new service still had it 40 seconds later, while the boat and shore
said that the boat had reverted.

**Cause.** The record of the detectors replaced one set of commands with another, and forgot the set that it left. That also
happened when a config was kept, when it was rolled back, and when the boat's own file was edited.

**Fix.** The record keeps every set whose `activate` has begun, with the model that it was given. The `stop` of an outgoing set
runs ahead of the next command that replaces that model. The deputy and a start that fails run it too.
[975](../975-when-to-stop-an-outgoing-detector.md) has the design.

**Tests.** Those in `no_detector_is_left_running.rs`, of which `a_failed_configs_service_is_stopped_by_a_revert` is this story.

**Cost.** After a change of `activate`, the next switch is a stop and a start, even if both commands reach one service. An
outgoing `stop` that hangs delays a load by four seconds. Each new version costs one more small write in each place, for which nothing waits.

**Left.** If the outgoing `stop` itself fails, the boat goes on to load the fallback, and counts as reverted. `status --boats` shows
the failure until the next load, but nobody is woken. A program of 0.4.0 or earlier drops the outgoing sets from the record, and records none for a config that it tries.
This fix brought [40.36](40.36-a-second-try-starts-a-forgotten-service.md) and [40.37](40.37-an-outgoing-stop-ends-a-shared-service.md).
