# 18.20: `publish` signs a truncated `torch.export` file

**Found by** an independent check of model files.

**Seen.** A `.pt2` file without its last 1,000 bytes was signed with no warning. So were truncated files of three other kinds.

| File | Cause | Fix |
|---|---|---|
| `torch.export` | Any end record in the last 64 kB passed for the archive's own. This format stores another zip archive near its end. | The record must point to a directory in this file. |
| PyTorch's older format, named `.pth.tar` | Only four endings were read as PyTorch. | Two more are. Reading every file's first bytes was tried, and broke `a_checkpoint_that_is_replaced_or_still_growing_is_refused`. |
| HDF5 with a user block | The superblock was sought only at the start. | It is sought at every place that the format allows. |
| GGUF that ends in a tensor of Q8_1 | A block has 36 bytes in ggml, and 40 in Python's library. | A file that is too long for the first must be long enough for the second. |

The new test also showed that a sound HDF5 file was refused once its user block had been removed. The length now counts from the superblock.

**Tests.** `a_file_of_any_kind_is_sound_until_it_is_cut`, `an_hdf5_file_is_seen_to_be_cut_behind_a_user_block` and `q8_1_is_sound_in_blocks_of_36_or_40_bytes_and_at_no_other_length` cut files from the real libraries at every length. `a_file_is_sound_at_its_own_length_and_no_other` had a made-up archive with no directory, and now has a real one.

**Cost.** About 20 small reads of each large file.

**What cannot be seen.** A file that is cut within its user block has no sign of HDF5 left. One with wide blocks of Q8_1 that is cut to exactly the narrow length is a well-formed file of ggml.
