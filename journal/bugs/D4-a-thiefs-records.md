# D4: a thief's records hung a boat

**How it showed.** A thief of the release and rollout keys sent 16,000 manifests, each based on the last, with a stage each. The boat used a whole core, answered
nothing, and never heard the rotation that would have taken the thief's model off.

**Cause.** Each review walked the whole chain once for every staged release, and so did each route of a search. Nothing bounded the number of records. The
loop read one datagram between two reviews.

**Fix.**

- A base must have a lower version. A chain is walked only as far as its deltas can be had, and only for the releases in demand.
- A search keeps 128 routes for neighbours at most, and an advert finds its release without a pass over them all.
- `ledger/quota.rs` bounds what is taken from the air under the keys in force. [Earlier](../52-records-under-attack.md#recovery) we saw no safe order in which to drop records. None
  is dropped: a full station refuses, and its digest differs from its neighbours' until the rotation. One that has refused a rollback takes no new manifest, which that may forbid.
- A stream's number was its first owner's until a restart. So the table of them only grew, and a withdrawn manifest that clashed with an honest one still kept that from the boat. A number is now given up after ten minutes of no use.
- The loop reads up to 64 datagrams in a turn.

**Tests.** `a_thiefs_records_cost_bounded_work`, and `a_withdrawn_release_gives_its_stream_number_up`. A review of a chain of 1,000 took 96 ms, against 1.4 ms for as many manifests with no chain.

**Cost.** No format changed. A thief who fills a quota keeps honest records of that kind from the station until the rotation. It could already use up the version numbers, or roll
everything back. An `import` is not bound by the quota.

**An independent check** sent a real boat and shore over 8,000 of each of these: staged twins of the version that ran, twins of 60 versions, unstaged twins, staged versions that kept rising, and rollbacks.
Each time an honest rollback and then the rotation got through, with a restart of each station between. Shore's second place stayed under 3 MB. But two broke the bound on work. Twins of the running version each had a
trial at shore, where `status` did not answer in 10 s and `rollback` took 14 s. Rising versions each had one on the boat, whose `status` did not answer either. Shore now judges four twins of a version, and a boat follows
the newest 256 versions and its own. The tests are `by_staging_many_twins_of_a_version_that_is_run` and `staged_versions_that_keep_rising_…`. Nobody else has checked these mends.
