# A crew's rollback of a withdrawn version is forgotten if it comes home in an export

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** A rotation withdrew version 2 while an island rolled it back. Shore imported the island's export, and
`publish` then signed the same bytes again without asking.

**Cause.** The reader dropped every outdated record of an export before it looked for rollbacks among them. Only a
rollback in a bundle of its own was noted.

**Fix.** Every bundle takes the same path. An export differs only in that its other outdated records are no error.

**Test.** `and_is_remembered_if_the_very_release_was_withdrawn`.
