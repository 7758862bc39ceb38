# Ruined weights

`publish` judged each file alone and by its ending. It signed a layer with 40 of 128 filters NaN, an empty `variables.data-*`, a web
page named `detector.hef`, a download that ended in zeros, a truncated OpenVINO model, and all NaN under the name `best.torchscript`.

Now a format is known by its first bytes. OpenVINO's graph and TensorFlow's index are read, since they state each tensor's place.
And `doubts` compares each file with its base, which needs no knowledge of the format. It is apart from `inspect`, whose finds
are certain and stop `fit`. A doubt is a question, and is asked once, since the next release has this one for its base.

## When is a file of an unknown format too short?

| Rule | What came of it |
|---|---|
| Under half of the base | Rejected untried. A cast to 16 or 8 bits, or a smaller network, would always be asked about. |
| Under 4 KiB, where the base had 64 | Tried. Several of our own tests replace a small head so, and a user may too. It now counts only if the file was most of the model. |
| It is the start of the base's file | Kept. It sees only a file that was not retrained. |
| It is shorter, and newly ends on a page of 4,096 bytes | Kept. It is wrong for about one smaller file in 4,096. |
| The base is a whole protocol buffer or JSON, and this is not | Kept. |

A new engine that is cut at a random byte still passes.

## Zeros and NaN

Zeros count only where the base has weights, because a new adapter and the padding of a larger vocabulary are zeros by design.
Pruning a whole head looks like a hole, and is asked about. One new NaN in a tensor is enough. Where tensors are not read, as in
TFLite and HDF5, runs of the processors' own NaN are looked for at any alignment, and scattered ones are missed.

A tensor with many infinities of one sign was taken for a mask, and a lone NaN for a constant, even where the base had the same
tensor finite. Those guesses now apply only where the base cannot say. Text files were at first not compared at all. One may lose
whole lines, as a list of labels does, but is asked about if it is cut inside a line, is zeros, or is a store's refusal.

## The cost

The census of floats was one thread that classified each float. It is now parallel, and first tests a whole megabyte for a full
exponent. The comparison runs beside the packing. These are the seconds of `publish --dry-run --records` for a tuned last block,
three runs each, in turn, on a busy computer. 0.3.0 is a release build, and the new program a development build at level 2.

| Model | 0.3.0 | Now |
|---|---|---|
| ResNet-18, 47 MB | 0.60, 0.58, 0.57 | 0.61, 0.63, 0.56 |
| GPT-2, 548 MB | 4.9, 4.9, 4.6 | 4.7, 4.2, 5.0 |

Reading each file's first bytes had one effect that we missed. The search for `fit`'s note comes after the check that the model kept
still, and began to read every file. It now reads only those that can hold a note.
