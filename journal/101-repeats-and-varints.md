# Bytes that repeat, and numbers as varints

## The problem

A delta could copy only from the base. A 3 MB library with its two usual links was sent three times. ONNX's own helper writes float16 as varints in
`int32_data`, and those were not seen as tensors at all.

## Repeats

| Option | Verdict |
|---|---|
| Links in the index | Misses copies, and puts symlinks on boats, where the store treats one as damage. |
| Equal files, by hash | Misses the same tensors in `model.safetensors` and `pytorch_model.bin`. |
| Content-defined pieces within each block | Needs no second pass, but the edges of blocks fall differently in each copy, so an estimated 1% would be sent again. Not built. |
| Content-defined pieces within each file | Chosen. Equal files are cut alike, so they match whole, and embedded copies lose a piece at each end. |

The library now costs 3.0 MB. The tests hold three copies of 2.5 MB within 1 kB of one, and an embedded copy within 50 kB. Only changed blocks are cut, so the
work grows with the change and not with the model.

A boat makes blocks in any order and holds few, so a repeat cannot read what was written earlier. The boat follows the original's recipe again instead,
with zeros for that block's own repeats. An original is always a first occurrence, so those zeros are never wanted, and no delta can make a chain or a circle.
The block's hash is checked as always.

## Varints

Passing the varints' bytes as a tensor of width one cannot work: a weight that changes sign changes its length, and everything after it is out of step.
A warning would have been true, and no help. So the packer lines old and new up by counting numbers, cuts the run at each block's edge, widens both sides,
and sends planes of differences as for any tensor. It narrows them again first, and uses the step only if that gives the very same bytes.

For 400,000 lightly tuned float16 weights the delta is 136 kB, the same as with `raw_data`. The step is not used where the widened numbers are longer than
the varints, as for small `int64`s, because a block's literals must fit in a block.

Both steps are new kinds at the end of the list, so stored deltas read as before.
