# Z13: the ONNX recipe can load a model after a later `stop`

**Seen.** By an independent check of [A12's fix](A12-slow-onnx-model.md), which brought it. The detector was paused, and given an `activate` that was then aborted, and a `stop`. When it went on, it confirmed the `stop`
and then loaded the model, in 2 of 500 tries on a busy machine. After a rollback, that is the rolled-back model.

**Cause.** Each question has a thread, and an order counts as the latest when its thread gets to it, not when it arrived.

**Fix.** Questions are numbered as they are accepted, and an order is carried out only if no later one has been read.

**Test.** `test_an_order_whose_thread_begins_late_undoes_no_later_one`, in `examples/onnx-detector/test_detector.py`. **Cost.** None.

**An independent check** read each order of `stop`, `activate` and `health`. An order that is overtaken goes unanswered, so the daemon takes it for failed. It found nothing.
