# An island refuses the deltas of an export that has one which it has forgotten

**Found by** an independent check of backups and keys.

**How it showed.** `import` of a whole export on a boat exited with 8 each time, saying that version 2 does not rise. The boat got
none of the deltas. It took a short `--history`, a large `disk.deltas` at shore, or a boat that knew of a release newer than the file.

**Cause.** The boat took the manifest that it had forgotten for a new release, which must follow the others. An export has its
oldest delta first, and an upload stops at the first refusal.

**Fix.** A station passes over an export's delta if it lacks the release even after taking that export's records.

**Test.** `an_island_passes_over_the_deltas_of_releases_that_it_has_forgotten`.
