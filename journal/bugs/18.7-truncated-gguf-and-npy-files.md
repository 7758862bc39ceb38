# `publish` signed truncated files of types that it did not know

**Found by.** An independent check of the clients and connectors.

**How it showed.** GGUF files of IQ2_XXS, TQ2_0 or MXFP4, and NumPy files of bfloat16 or complex64, were signed when cut in half.

**Cause.** A tensor of an unknown type was skipped, and its bounds with it. A truncated PyTorch file of the old format was only a warning, since every
error there counted as a pickle that was not understood. The mirror image was a safetensors file with a new type, which was called broken.

**Fix.** The GGUF table has every type of the `gguf` library 0.19, and a newer one must have at least a bit for each number. A NumPy type's size is
read from its code, for records too. PyTorch's old format must hold all its pickles and storages. A new safetensors type is plain bytes, and a base
that is merely not understood does not stop `fit`.

**Test.** `a_file_of_any_kind_is_sound_until_it_is_cut` cuts files from the real libraries at every length from 23 bytes.
`a_type_that_is_not_known_is_sound_and_still_seen_to_be_cut` has the rest.

**Cost.** None. A cut near the end of a GGUF file whose last tensor is of a future type can still pass, since the file does not state its length.
