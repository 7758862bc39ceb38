# `--withdraw unstaged` erases a rollback that came after the export

**Found by** an independent check of key rotation.

**How it showed.** Version 2 was unstaged in the export, and was rolled back before the rotation's import. Its bytes
were then signed unasked as version 3.

**Cause.** The rotation had a mark for the number and none for a recall, and the rollback went with the release.

**Fix.** Shore notes each rollback in its log too, and one that a crew brings home after the rotation in its list. One
that comes by radio after the rotation is still dropped unread. [The decision](../325-shore-remembers-what-it-took.md)
has the reasons.

**Test.** `a_rollback_after_the_export_is_remembered_even_if_it_comes_home_after_the_rotation`.
