# A rotation frees numbers and forgets rollbacks

**Found by.** An independent check of backup, restore and keys, and another of the record of clients' requests.

**How it showed.** After a withdrawal, `publish` took the same number again, and signed rolled-back bytes unasked. A
rollback at a cut-off shore missed the new release, and `status` hid a boat that still ran the old one.

**Cause.** `publish` looked only at the manifests that stand, and a rotation drops the others with their rollbacks.

**Fix.** The rotation carries a mark for each withdrawn number and each recalled model. The publisher's list covers
releases that came after the export. [The decision](../285-what-a-rotation-leaves-of-a-withdrawn-release.md) has the
options and what is left.

**Test.** `a_withdrawn_number_stays_used_and_its_rolled_back_bytes_are_asked_about`,
`even_if_the_release_came_after_the_export`.

**Cost.** Up to 64 bytes of a rotation for each withdrawn release. `--version` with a withdrawn number is refused.

**A number that is used again all the same,** as after a rotation by 0.2.0, took the first release off shore's list of
forbidden versions. It now stays there, and a boat is cleared only by a report from after the withdrawal. A rollback of the
second release needs new reports from all. The test is
`a_boat_on_a_withdrawn_version_stays_listed_whatever_becomes_of_the_next_with_its_number`. A report names only the number, so
the boat must also [show that it has the rotation](6.77-a-reused-number-clears-a-boat.md).
