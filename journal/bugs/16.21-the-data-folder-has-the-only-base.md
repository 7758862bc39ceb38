# 16.21: the loss of shore's data folder can lose a model

**Found by** the project, as what was left of [Z37](Z37-a-version-that-only-shores-data-folder-had.md).

**Seen.** Shore took 69 releases while the boat was away, and then lost `data/`. The boat never ran the staged version.

**Cause.** The second place held the newest 64 deltas, but not the model that the oldest applies to.

**Fix.** Shore copies there each model that it keeps without its delta, checks the copy at each start and release and every
six hours, and builds the model from it when `data/` lacks it. See [323](../323-models-in-the-second-place.md). A spare delta
that `data/` has cleared away is still not checked, but no model that shore keeps depends on it once its copy is made.

**A first attempt** passed on real daemons and failed in the simulator, whose disk makes no parent folders.

**Tests.** `even_if_no_boat_has_any_of_the_sixty_four_before_it`, which was expected to fail. On real daemons,
`a_model_that_has_no_delta_outlives_the_data_folder_and_so_do_those_after_it` and
`a_models_copy_is_mended_and_gives_way_to_a_new_delta_and_goes_when_it_is_spent`. No test has a model of more than one job's 32 MB,
or loses `data/` in the middle of a copy. Each was tried once by hand on a real shore, which built its models again.
On the first story, release 0.2.0 built none.

**Cost.** From the 65th release on, one model and two deltas more in the second place, and twice a model's size in writes at each
release. A low `disk.deltas` puts more models there. An older program ignores the folder `models/`.

**What is left.** A second place with no room for the model protects only the deltas, and nothing tells the operator so.
