# 40.30: the detector that a failed config started runs on with a rolled-back model

**Seen.** By an independent check of the operator's tools, on real daemons. A config's `activate` stopped the old service
and started a new one. Its `health` had a slip, so the boat went back by itself, and the old `activate` started the old
service again. The model was then rolled back. The new service still had it 40 seconds later, while the boat and shore
said that the boat had reverted.

**Cause.** `DetectorRecord::note` and the handover replace one set of commands with another, and never run the `stop` of
the set that they leave. [1.120](1.120-withdrawn-commands-leave-their-model-running.md) mended that only for withdrawn
commands that nothing replaces. By reading, the rollback of a kept config that moves the service has the same fault.

**What could fix it.** Neither of these has been tried. The outgoing `stop` could run before the first `activate` of a set
whose `activate` and `stop` both differ. A boat cannot tell two services from two spellings of one, so that stops the
detector for a moment at every such change, without asking `may_switch`, and a `stop` that hangs must not delay the load.
Or the record could keep the outgoing set with what it left, as it does for withdrawn commands, and run its `stop` only at
a rollback, ahead of the revert. That costs nothing until then, but two services run meanwhile, and the `stop` must fit
within the revert's 30 seconds.

**Test.** `a_failed_trials_detector_runs_a_rolled_back_model` in `verify/open-bugs`, which is expected to fail.
