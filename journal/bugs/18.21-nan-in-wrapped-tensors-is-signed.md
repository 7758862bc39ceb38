# 18.21: `publish` signs NaN weights in tensors that have an attribute

**Found by** an independent check of model files.

**Seen.** Layers of NaN were signed with no warning if each tensor had a Python attribute, or if `torch.package` or `torch.export` had written the file.

**Cause.** No tensor was found in these files. PyTorch wraps a tensor that has attributes in a further call, `_rebuild_from_type_v2`. A package has pickles of any name, and numbers its storages. An export describes its weights in JSON.

**Fix.** The pickle's reader unwraps that call. The archive's reader lists the entries once, and takes tensors from each of the three layouts. Deltas use the same tensors.

**Test.** `nan_is_seen_in_a_file_of_any_kind`, with files that PyTorch 2.16 wrote. Each has a sound twin that must pass.

**Cost.** The directory of every zip archive in a model is read, and so is each entry of a package, up to 16 MB.

**Not read.** Weights that an export keeps as a pickle in an inner archive, and an export's constants. Such a file is taken to be sound unless it is cut short.
