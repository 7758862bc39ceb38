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
