# What a rotation leaves of a withdrawn release

A rotation drops a withdrawn release with its stages and its rollback. Four scripts showed the number, or the bytes,
coming back. Stations of 0.2.0 must go on agreeing on digests, so the rule for which records stand cannot change. The
options below were weighed by reading the code, and only the last was built.

**Keep the rollback,** by listing the number with a dummy name. Old stations would follow that. But rollbacks are
repeated highest first, so a thief's high numbers would crowd out real ones for good.

**Reserve the next few numbers,** to cover a release that came after the export. A retired rollout key could then sign
about versions that are yet to come.

**Marks that only publishing reads.** They are hashes among the rotation's stages, which old stations ignore. This was
chosen. A rotation cannot mark a release that its maker never saw, so `publish` also notes each release in its list, at
shore and beside the key. One of an earlier epoch that the records lack counts as withdrawn.

What is left: a rotation that 0.2.0 signed has no marks. Only the lowest 1,000 withdrawn releases of a track are marked,
and fewer if the rotation is nearly full. A release that came after the export is forgotten if neither copy of the list
is at hand, as with an outside key at another shore. So shore's handling of a number that is used again stays, with its
tests.
