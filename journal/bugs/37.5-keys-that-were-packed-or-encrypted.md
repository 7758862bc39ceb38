# `publish` signs a key that is in 7z, encrypted, or packed and then in base64

**Found by** earlier checks, which left it open in [17.30](17.30-publish-signs-a-key-in-unusual-archives.md) and
[17.140](17.140-a-key-in-source-code-or-base64.md).

**How it showed.** Each such key was signed with no question.

**Cause.** The search did not know these forms. Unpacking base64 had been put off for fear of a search that never ends.

**Fix.** A passage of base64 is unpacked to at most 64 times its length, and no passage inside that is unpacked again, so the
work grows in step with the file. An encrypted PKCS #8 key is known by the name of its cipher and by three lengths that must
agree, whatever its password. An archive that cannot be searched [causes a question](37.4-a-truncated-archive-is-signed.md).

**Test.** `nor_packed_and_then_in_base64`, which was expected to fail, and `nor_in_der_or_in_utf16`.

**Cost.** A packed passage that is longer than a block of the model is unpacked only as far as that block's end.
