# `publish` signs a key in some rare archives

**Found by** an independent check of status and publishing.

**How it showed.** A model was signed with the release key in a zip with LZMA members, and in a zip behind a `#!` line.
A key also passed in the output of `pzstd` and of `zstd --long=30`, and as PKCS #8 DER with an empty password.

**Cause.** A file was known only by a few first bytes, and what did not unpack was taken to hold no key.

**Fix.** The search reads LZMA members, looks for a zip at the end of a script or a program, and takes zstd's skippable
frames and long windows. A key that is encrypted, even with an empty password, or in a format such as 7z, was still not
found, until [37.5](37.5-keys-that-were-packed-or-encrypted.md).

**Test.** `nor_in_an_archive_or_behind_a_link`. The long window has no test.
