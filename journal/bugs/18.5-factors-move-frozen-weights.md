# The factors of a merged LoRA moved weights that training had left

**Found by.** An independent check of the clients and connectors.

**How it showed.** In an fp16 model, 286 of the 7,049 weights that were the same in the base and the trained model had moved after `fit`.

**Cause.** The factors were added to the base before a weight was tested for being unchanged.

**Fix.** `Band` tests each weight against the plain base, and `read_back` checks the same on the written file. The delta takes such a weight back, in
the format that 0.2.0 reads.

**What failed.** The plain fix more than doubled the least delta of a LoRA in bf16, and broke the test of its size. [Journal
291](../291-frozen-weights-under-factors.md) has each attempt at that.

**Test.** `the_factors_of_a_merged_lora_move_no_weight_that_training_left`.

**Cost.** The least delta of the tests' LoRA of rank 8 grows from about 9 kB to 14 kB in fp16, and to 22 kB in bf16.
