# `fit` shifted the external data of an ONNX model

**Found by.** An independent check of the clients and connectors.

**How it showed.** An ONNX model kept its weights in safetensors shards. `fit` reported an error of 0.12%, the model gave only NaN, and `publish`
signed it.

**Cause.** Both the shard and the ONNX file described each tensor, and the shard sorted first, so the shard took the note. Its header grew, and every
offset in the ONNX file was stale. `fit` measured what it meant to write, and never read its files.

**Fix.** A file into which another points hands its note to that other file, so it never changes length. `read_back` then reads the result as every
file describes it. A tensor must have its trained bytes, or lie in a fitted tensor just where it did, or nothing is written. See [journal
290](../290-what-fit-measures.md).

**What failed.** Merely preferring the ONNX file's description was rejected on paper: a tensor that the shard holds and the graph lacks would still
put a note in the shard. The test has one.

**Test.** `no_shard_moves_under_the_onnx_file_that_points_into_it`, `a_model_is_refused_if_fitting_one_tensor_would_change_another` and the seeded
`random_models_keep_every_promise`, in `fitting`.

**Cost.** One more reading of the three models. A model whose bytes are two tensors of different types at once is refused.
