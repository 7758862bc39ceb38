# 40.33: a whole export cannot be built on an island, and `export` does not say so

**Seen.** By an independent check of the operator's tools, on real daemons. It had two forms. A track that was declared
before any station has no delta for version 1, and a boat that gains its label later lacks that version. And `rotate
--withdraw 2` keeps version 3, whose base is 2. In both, `export` exits with 0 and no warning. Only `import` warns, once
the crew is there, and it advises a file that cannot be made.

**Cause.** An export has only deltas, and `ExportContents::choose` never checks that they lead from a model which every
boat has. Boats in range get such a version by blocks.

**What could fix it.** An export could carry the blocks of the first model in each chain that has no base to go by, which
needs a new kind of entry. Short of that, `export` could name the versions that it cannot bring, and advise publishing the
model again on a base that the island has. Neither has been tried.

**Tests.** `an_export_cannot_bring_a_track_to_a_boat_that_gains_its_label` and
`an_export_is_useless_once_a_base_is_withdrawn` in `verify/open-bugs`, which are expected to fail.
