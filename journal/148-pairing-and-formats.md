# Pairing by likeness, and two more formats

An earlier study sent one fine-tune in many forms. As safetensors it took 145 MB. It took 192 through `torch.save`, 153 with a new prefix on its names or eight more tokens, and 169 when exported to ONNX.
Cast to fp16 it took 112 where 62 would do. Tensors were paired by name and then by order, and only if their bytes were equally many.

## Likeness

Rules for names were rejected, since each exporter would need another, and ONNX's numbered names can match and still be wrong. A tensor's first 16 rows and columns stay in place when it grows, shrinks or is transposed.
The distance between two such corners, over their spread, is a few hundredths after tuning and about 1 between strangers. So one test finds renamed, resized, transposed and cast tensors, square ones included.
The namesake is tried first, which keeps the usual case linear. [The results](results-before-0.4.0.md#fitted-models) have the sizes.

Each block of a transposed tensor reads a little of every row of the old one, so a boat's reading grows as the square of the tensor's size. Tensors of over 128 MiB are therefore not paired transposed.

## Libraries

The archives are read by `zip`, safetensors by its own crate and ONNX by `prost`. `half` converts floats, and `nalgebra` does the linear algebra. Two readers are our own. The crates below were judged by their descriptions, and not tried.

| Format | Crate | Why not |
|---|---|---|
| Pickle | `serde-pickle` | It maps plain data to Serde, and a tensor is a call with a persistent ID. |
| Pickle | `repugnant-pickle` | It is at version 0.0.1, and calls itself low-effort scraping. |
| GGUF | `ggus`, `gguf-rs` | Both are young. We need only the header, read through a model's own interface, with every length bounded. |
| Both | `candle-core` | It is well kept, but is a whole tensor framework, which every build of a boat's program would compile. |

The pickle reader follows the stack, but imports and calls nothing. A pickle that it does not understand is a warning and never a defect, since the model may be sound. The fuzz target `forms` covers both readers.

## Left out

`fit` does not change PyTorch or GGUF files. ONNX's 16-bit floats in `int32_data` were left alone too, until [entry 226](226-fitting-varints.md).
