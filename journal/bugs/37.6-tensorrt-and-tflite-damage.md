# `publish` signs a truncated TensorRT engine, or scattered NaN in a TFLite file

**Found by** an earlier search for odd inputs, which left it open.

**How it showed.** Each was signed with no question.

**Cause.** TensorRT's header is not published, and we had no engine. Only the lengths in a TFLite file were read.

**Fix.** We read the headers of three engines from public repositories, made by TensorRT 8.6 and 10.0. In each, the eight
bytes at 16 give the file's length. Each also holds an inner header, marked `ptrt`, which gives the length of what follows
it. We take that to be the whole header of an older engine, but had none to try. A TFLite file's tensors of floats now go
through the same search for new NaN as other formats. Its deltas are unchanged.

**Test.** `a_tensorrt_engine_is_seen_to_be_cut_short`, which was expected to fail, and
`one_nan_in_a_tflite_file_is_doubted_once`.

**Cost.** An engine whose header has another version is not checked, and NaN inside an engine is seen only in long runs.
