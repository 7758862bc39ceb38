# 29.60: `import --stopped` promised a build that could not happen

**Found by** an independent check that followed the factory's recipe after 66 releases.

**Seen.** Shore keeps 64 deltas, so its export no longer led from the factory model. The command said that the boat would build the release, and the boat built nothing.

**Cause.** Only an import on a running boat looked for a gap.

**Fix.** On every track, the command follows each release that boats are to run back to a built version, through whole deltas, and fails if it
cannot. That also covers an export with `--after` or `--records-only`. It saves the records first, since a rollback among them must count in any case.

**The first fix had a bug,** which an independent check of it found. It exited with 1, which promises that nothing has changed, and did so even for a boat in
service that was being brought only a rollback. An image now gets exit code 8, and such a boat a warning.

**Tests.** `boats_from_one_image_switch_only_on_the_fleets_word_and_a_preload_must_be_whole` and
`a_stopped_boat_in_service_takes_a_rollback_from_an_export_with_no_deltas`.

**Cost.** None. To preload after so many releases, the operator must publish the model against version 1.
