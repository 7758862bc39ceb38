# Z29: a corrupt index holds up the fetch of a model

**Seen.** By the recorder, on seed 7504. A boat with an empty disk was fetching the factory model, and its copy of the index was corrupted. It logged `bad_symbols` and had no model for two minutes, until a power cut.

**Cause.** No block can be checked without the index. The job says so, but the builder is not told. It asks for the same blocks until it next looks at the disk, after three minutes.

**Fix.** The builder is told, and looks again at once. No `bad_symbols` is logged, since no sender was at fault.

**Test.** `a_boat_steps_only_where_it_may::an_index_that_is_corrupted_while_its_model_is_fetched_is_fetched_again`.

**Cost.** One more look at the disk.

**An independent check** removed the index, emptied it, put other bytes or a folder in its place, spoilt it twice, and restarted the boat, at three moments and for two versions. All 42 boats ran the model again within 4 s.
