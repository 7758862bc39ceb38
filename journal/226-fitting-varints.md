# Fitting floats that ONNX stores as varints

**The problem.** ONNX's converter to float16 writes a tensor into `int32_data` if it came from `float_data`. Each weight is then a varint of one to three bytes, so a weight that moves can shift every byte behind it.
`fit` overwrites weights where they lie, and so [kept such tensors exactly](148-pairing-and-formats.md). A model that was converted in this way could not be fitted at all.

| Option | |
|---|---|
| Tell the user to save the model another way | This was the state. It does not help if the fleet's model has varints, because a boat could not line the new weights up with those. |
| Write varints, and add a step that rounds and then narrows | Not built. Each attempt of the search for a budget would have to lay the whole file out again. |
| **Write `raw_data`, and let a view read a base of varints** | Chosen. Every runtime reads both forms, the file gets a fifth smaller, and from the second release on neither side has varints. |

A view cannot jump to a varint, so it counts from the tensor's start for each block. That reading grows as the square of the tensor's size, as a transposed tensor's does, so both share the limit of 128 MiB.
An offset in each step would remove the square, but the publisher would need an index of the base. One release in a fleet's life did not seem worth that.

**The result.** We took all-MiniLM-L6-v2 in ONNX, moved each weight at random by 2% of its tensor's spread, and converted both with onnxruntime's converter. Its 22.5 million weights were fitted to 6.0 MB in 12 s and 357 MB, on a busy machine.
onnxruntime ran the fitted file. Its outputs were 0.29 as far from the moved model's as the base's were, and no code of two bits can do better than about 0.25 on random moves.

**A wrong base** is now always named by `publish`. It used to be named only if the delta was also over its budget. The base's weights are hashed only if its index differs from the one in the note, so the usual case costs nothing.
