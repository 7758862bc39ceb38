# `publish` signed infinite weights, big-endian NaN and truncated TFLite files

**Found by.** The search for odd inputs in journal 254.

**How it showed.** Each was signed without a question, as was a truncated TensorRT engine.

**Cause.** Infinities were ignored for the sake of masks, big-endian files were not read, and nothing knew TFLite.

**Fix.** A tensor that is mostly infinite is broken, unless it is a mask, with infinities of one sign among numbers, or a pair of bounds. Negative
infinities alone may be a graph's constant, and count only if the file has nothing sound. Big-endian NumPy, GGUF and PyTorch files are examined. A
TFLite file is walked through the tables that every model has.

**What failed.** TensorRT stays open. We found no description of its header, and an engine cannot be built without a GPU, so a guess could not be
tested, and might refuse sound models.

**Test.** `infinite_weights_are_seen_but_a_mask_is_sound`, and the two tests of files of any kind. `a_tensorrt_engine_is_seen_to_be_cut_short` was
expected to fail until [37.6](37.6-tensorrt-and-tflite-damage.md). No big-endian PyTorch file was at hand to test.
By hand, the 16 TFLite models of MLPerf Tiny all passed whole, and all failed when cut by 4 bytes, by 40 or by half.

**Cost.** A file of nothing but infinities needs `--yes`, and `fit` refuses it.
