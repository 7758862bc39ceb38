# A checkpoint with none of its shards is signed, if `training_args.bin` lies beside it

**Found by** an independent check of clients and connectors.

**How it showed.** `new-fleet` made version 1 of a folder with an index of shards, a config and `training_args.bin`, and no
weights.

**Cause.** An index is excused if the model has weights in another format, and any file with such an ending counted. The same
mistake refused a spare index of `.bin` shards beside safetensors and `training_args.bin`.

**Fix.** Only files in the index's own folder or below it count, and the usual files of a trainer's state do not.

**Test.** `neither_a_trainers_state_nor_another_model_stands_in_for_the_shards`.

**Cost.** None. A trainer's state is known by its name, so one with an unusual name still excuses the index.
