# A recipe step for fitted weights

A full fine-tune is a lossless delta of 100 to 270 MB, and an earlier study found our coder within 6% of a good context coder. It also found that a model whose weights have each moved
by a whole number of steps scores the same at two bits a weight. Byte planes cannot carry such a model cheaply: 64.9 MB for one that needs 16.7. So recipes needed a new step.

## One step for three jobs

`Viewed` names a tensor of the base and how to line it up: transposed, cut, padded or cast. Its literals are either the usual planes of differences, or counts of steps.
Lossless changes of layout and fitted weights therefore share all their code, and a model can be exported to ONNX, cast to fp16 and fitted in one release.

**The step can code any bytes.** One code means "this weight follows whole". NaN, infinity, pruned weights and outliers need no rule of their own, and a wrong step costs bytes but never a wrong model.
That let the count shrink from the study's 15 bits to 7.

**Boats got no new entropy coder.** Several codes share a byte, and zstd compresses the bytes. Each block tries five packings. The study measured this at 3 to 7% over an ANS coder with contexts at two bits,
which is about a tenth of a bit.

## Where the steps are kept

| Option | Verdict |
|---|---|
| In a file beside the model | A registry that stores one file loses it. |
| In the metadata | Loading and saving a safetensors file drops it, and so does resharding. |
| **Worked out again from the two models** | Chosen. |

A step has 8 significant bits, and the least move is between 1 and 127 steps, which leaves about 1,000 candidates. Trying each on the smallest weights first rules nearly all of them out within a few weights.

The metadata holds only a note of the base and the budget, for `publish` to explain a delta that is too large. The base is identified by its tensors' bytes, since a user's copy often has other file names.
Ordinary 16-bit weights can lie on a fine grid by chance, so a grid is taken without trying the other codings only where the file has that note.

## Low rank

Factors cannot be worked out again, so they must be in the file. Blocks stand alone, so putting them in recipes too would repeat one factor in every block of a matrix, and then send the file's copy on top.
Instead the recipe points into the *new* model, where the boat has just built the factors as text. They are sent once. The sums are in integers, so no processor can disagree.

Factors are used only if most of the changed weights have them, so that an ordinary fine-tune never depends on its metadata. A merged LoRA of rank 8 on ViT-base took 0.88 MB with nothing but its factors.

## The same on every processor

A boat does one IEEE addition for each weight, converts between formats in integers, and never computes with NaN. Two hand-written recipes in the tests pin the rounding of ties and subnormals.
An AArch64 build under `qemu-aarch64` rebuilt real fitted models byte for byte, as [the results](results-before-0.4.0.md#fitted-models) list. It did so too for weights that were transposed and cast to fp16 and to bf16. That build took four minutes on four threads, so it is not in CI. No ARM hardware was used.

A whole daemon built the fitted 601 MB model in 20.3 MB. Before this change, at f5e42a60, it built the exact one in 21.8 MB.
