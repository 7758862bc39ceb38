# What `publish` signs

## The problem

`publish` parsed weights only to make deltas small, so a file that it could not parse was a warning about size. It signed truncated safetensors, Git LFS
pointers and weights that were all NaN, and `new-fleet` did not even warn. It also shipped `.git` and `.env`, dropped empty folders, and sent a
linked library once for each of its names. Each was found by using the product as a new user would.

## One inspection

`tensors::inspect` uses the parsers that make the hints, and both commands reach it through `NewModel`. A false alarm teaches people to pass `--yes`
always, so each rule had to be nearly certain.

| Rule that was considered | Verdict |
|---|---|
| Any NaN | No. Tree ensembles and graphs use NaN as a value, and every weight would have to be read. |
| Every tensor is NaN | No. A fine-tune that diverges keeps its frozen layers, which is the usual case here. |
| One tensor has NaN and no finite number | Yes. A sound tensor is cleared by its first value, and a mask of -inf has no NaN. A lone NaN counts only if the file has nothing else. |
| All zeros | No. Biases and fresh adapters are zero. |
| An ONNX file parses | Not enough. A file that is cut just after its graph parses, and so do two files end to end. So the list of operator sets must be there, and there must be one graph. A test cuts each sample at every length. |

The old ONNX parser took `float_data` as packed bytes, and failed on a writer that lists floats one by one. That was harmless as a warning, and would
have been a false refusal. Such tensors are now passed over.

Three published models pass: all-MiniLM-L6-v2 in ONNX (fp32, fp16 and int8), ResNet-18 and DistilGPT-2. `new-fleet` took 0.5, 0.2 and 1.3 s on them in all. Each
download held a `.cache` folder, which is left out.

Tensors inside a PyTorch file are not read, since that needs a pickle interpreter. Only its zip structure is checked.

## Clutter

"Leave out every hidden name" is one rule, but Zarr's `.zarray`, PyTorch's `.metadata` and a wheel's `.libs` are parts of models, and leaving those out
would break a model on every boat. So it is a list. Refusing a clone would have been simpler than filtering it, but a clone is how most models arrive.

## Empty folders

An index entry whose path ends in `/` is an empty folder. No earlier index could hold such a path, so every stored index has the same bytes and meaning, and no
second format is needed. The catch is in making an index again from a folder: an empty folder that a detector made used to be invisible, and would now change
the hash. The signed length of the index says, with no reading, which listing is the right one. The same test picks the listing for `--base-model`,
whose release may or may not have shipped its `.git`.

## Weights that come back

A manifest hashes a model only as a whole, its blocks do not line up with files, and shore removes a model that is rolled back. So nothing stored could say
that a new file was a recalled one. Hashes of files in the manifest would be exact everywhere, but need a new signed kind and cost air. The publisher
keeps a list beside the release key, as it does its last version. That works with no station, and fails open for a pipeline that keeps the key
in a fresh folder each time. Shore should keep the list once it has an API for publishing.
