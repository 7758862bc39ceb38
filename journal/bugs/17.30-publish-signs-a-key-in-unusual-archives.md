# `publish` signs a key in some zip and zstd files

**Found by** an independent check of status and publishing, on real daemons.

**How it showed.** A model was signed with the release key in a zip with LZMA members, and in a zip behind a `#!` line.
A key also passed, in one run each, in the output of `pzstd` and of `zstd --long=30`, and as PKCS #8 DER with an empty
password. Release 0.2.0 signs such files too.

**Cause.** In `secrets/packed.rs` of `driftnet`, from [fix 17.3](17.3-publish-signs-a-packed-key.md), `Form::of` knows a
file only by its first bytes, and `in_zip` has no reader for LZMA. What does not unpack is taken to hold no key.

**State.** Open, with no attempt yet. The search could know a zip by the directory at its end, read LZMA members, pass
over zstd's skippable frames and allow its long windows. The DER file has not been traced, and only the two kinds of zip
have a test.

**Test.** `publish_signs_a_key_in_some_zip_files`, in `verify/open-bugs/test_publishing.py`, is expected to fail.
