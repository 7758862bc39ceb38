# A12: the ONNX recipe could not stop a model that is bad by being slow

**Seen.** With 15 s a picture, the rolled-back model ran for 55 s.

**Cause.** The detector answered one question at a time, and `stop` queued behind `health`.

**Fix.** Each question has a thread. `stop` and `activate` break off the old model's work, a load that a later order has overtaken is dropped, and `health` does not queue.

**Tests.** `examples/onnx-detector/test_detector.py`, which the recipe's run begins with.

**Cost.** None.
