# Tensors

Tuning changes the low bytes of every weight that it touches, so matching bytes finds nothing, and zstd saves only 7%. A trial before the
design halved such a delta by sending differences. The aim was at most 0.6 of `zstd --patch-from` when the last 7% is tuned, at most
1.05 of it otherwise, and under 32 MB to apply.

## The shape

Boats know nothing of ONNX. Recipes gained one step: "these are numbers, perhaps differences from those there". The publisher parses the
files, pairs tensors by name and then by size, and passes that on as hints. For each tensor it writes out the differences, the bare planes
and the plain match, and keeps the shortest. So no hint can make a delta larger or wrong.

The parsers began inside `release`. That pulled JSON into the protocol's crate, and broke its type inference, so they have their own.

## Coding

10 MB of a real detector's tensors, all tuned by noise; kB of delta. *Even* noise is a share of the tensor's spread, and *relative* noise a
share of each weight. zstd made 9,584 kB of the first column.

| | even 0.1% | even 1% | relative 0.1% | bfloat16, even 0.1% | bfloat16, even 1% |
|---|---|---|---|---|---|
| planes, in one zstd stream | 6,043 | 7,155 | 5,160 | 919 | 1,831 |
| flushed at each plane of 64 bytes or more | 5,968 | 6,948 | 5,081 | 923 | 1,819 |
| the same at level 1, as are the next four | 5,994 | 6,882 | 5,094 | 935 | 1,748 |
| and in order of the old exponent | 5,716 | 6,780 | 5,096 | 795 | 1,638 |
| and flushed every 16 kB | 5,674 | 6,696 | 5,113 | 780 | 1,563 |
| **every 8 kB** | 5,665 | 6,671 | 5,126 | 775 | 1,541 |
| every 2 kB | 5,693 | 6,681 | 5,243 | 808 | 1,550 |

That trial's method, on the first noise that was tried (even, 0.1%), gave 0.62 of zstd: a miss. Relative noise reproduces its 0.53.
Even noise is more like training, where the size of a step does not depend on the weight. There, the same step is many more units in the last
place of a small weight, and the boat knows which weights were small. Ordering by that takes 5% off, and 15% in bfloat16, and costs 1% on relative noise.
Planes of 16 or 256 bytes as the threshold changed under 0.1%. Neither zstd level won everywhere. Most of what level 9 loses is
chance matches in noise, so each block is also tried with next to no matching, and the shorter kept.

## The floor

The noise is Gaussian, so its entropy is known. On 9.4 MB of tensors, in kB, with these codings modelled apart from the program:

| | relative 0.1% | relative 1% | even 0.1% | even 1% | bfloat16, even 0.1% | bfloat16, even 1% |
|---|---|---|---|---|---|---|
| level 9 alone | 4,729 | 5,847 | 5,244 | 6,252 | 690 | 1,494 |
| **or next to no matching** | 4,729 | 5,671 | 5,223 | 6,158 | 673 | 1,398 |
| an ideal coder of each difference's size, given the exponent | 4,646 | 5,634 | 5,044 | 6,045 | 493 | 1,297 |
| the entropy | 4,637 | 5,626 | 5,048 | 6,036 | | |
| that, as a share of zstd's 8,880 | 0.52 | **0.63** | 0.57 | **0.68** | | |

So in 32 bits we are within 1 to 4% of the floor, and at 1% noise no coder reaches 0.6. An arithmetic coder would save a quarter on lightly tuned bfloat16,
where Huffman's whole bits hurt. It would be a second decoder on every boat, and is not built.

## Against other tools

`bench/deltas.py`: a 600 MB ONNX file, zstd at level 9, one run each on a busy machine. Delta in MB.

| Change | Driftnet | zstd | xdelta3 | Of zstd's |
|---|---|---|---|---|
| last 7% tuned, relative 0.1% | 20.9 | 39.3 | 39.7 | **0.53** |
| all tuned, likewise | 298.3 | 559.8 | 567.3 | **0.53** |
| 6 MB inserted | 5.14 | 5.72 | 5.73 | **0.90** |
| the first, as safetensors | 20.9 | 39.2 | 39.7 | 0.53 |
| last 7%, even 0.1% | 23.1 | 39.3 | 39.7 | 0.59 |
| last 7%, relative 1% | 25.1 | 39.3 | 39.7 | 0.64 |
| last 7%, even 1% | 27.2 | 39.3 | 39.7 | 0.69 |
| *MB of memory to apply* | 13 to 15 | over 1,200 | 89 to 103 | |
| *seconds to make it, with 7% tuned and with all* | 4, 51 | 10, 18 | 26, 416 | |

Driftnet's memory is that of a whole daemon as it builds the model. zstd at level 19 was stopped after 400 s.

**The 0.6 holds only for light tuning.** Each tenfold in the size of a step is another 3.3 bits a weight, which no coder can remove. All these changes
are noise: no model was trained here, and real steps may have structure or be larger. The publisher holds an ONNX file in memory while it parses it.

## The forecast

`publish` first scaled the main job's time by size and rate. That said 19 s for 1 MB on `channel`, where `sim` takes 37, since it left out crossing the hops;
on a slow or capped radio the error was minutes. It now adds the airtime of a fixed number of chunks. These are the runs that it was fitted to, so they flatter it:

| Seconds, forecast and `sim` | 1 MB | 5 MB | 45 MB |
|---|---|---|---|
| `channel` | 38, 37 | 131, 118 | 824, 817 to 874 |
| `links` | 21, 21 | 62, 60 | 345, 339 to 343 |
