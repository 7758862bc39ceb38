# `publish` signed NaN in quantised GGUF and three kinds of PyTorch file

**Found by.** A second independent check of the clients, with files from the real libraries.

**How it showed.** Weights that were all NaN were signed without a question in Q8_0 and Q4_0, in a frozen TorchScript module, in float8, and in
PyTorch's old format with pickle protocol 4.

**Cause.** Only a tensor of plain floats was examined. The other three were not found at all: they use `constants.pkl`, `_rebuild_tensor_v3`, and a
frame before the magic number.

**Fix.** A `Kind` says where its telling floats lie, such as the scale of each block, and in which byte order. The PyTorch reader knows the three
forms, so their deltas are small too.

**Test.** `nan_is_seen_in_a_file_of_any_kind`. The script that wrote its files finds each scale by asking the library which bytes turn a block into
NaN, so it does not share our table.

**Cost.** `publish` reads quantised tensors once more. IQ1_M and NVFP4 have no single scale that can be NaN, and are not examined.
