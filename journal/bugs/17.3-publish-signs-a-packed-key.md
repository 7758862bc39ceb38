# 17.3: `publish` signs a key that is compressed, or in DER or UTF-16

**Seen.** The manual admitted the first. A second independent check of the connectors found the others.

**Cause.** The search knew only the ASCII marks of keys, and PGP's packets, in the bytes as they lay.

**Fix.** It unpacks gzip, bzip2, xz, zstd, tar and zip, also inside one another, and knows PKCS #1, #8 and #12, SEC 1
and UTF-16. Links are still followed, because a model hub's cache is made of them, and what they lead to is searched
like any file.

**Test.** `nor_in_an_archive_or_behind_a_link` and `nor_in_der_or_in_utf16`.

**Cost.** Three more libraries, and the time to unpack a compressed model once. An encrypted archive, or another packer,
still hides a key.
