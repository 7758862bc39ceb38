# A truncated tar archive is signed

**Found by** an independent check of odd inputs.

**How it showed.** A tar archive that was cut in the middle of its weights was signed with no question.

**Cause.** Only the search for keys unpacked archives, and it took every error for the end of the file.

**Fix.** That search now reports each archive that it could not read to its end, at any depth, and the command asks. The
archive may be cut short, damaged, encrypted, too large, or of a kind such as 7z. A tar archive that is cut between two
members gives no error, and is known by its missing last block.

**Test.** `an_archive_that_is_cut_short_or_cannot_be_searched`.

**Cost.** A zip file of over 256 MiB inside another archive, such as a large PyTorch file in a tar archive, now needs
`--yes`.

**The fix caused a bug,** which a review found. A sound `.tgz` that was padded with zeros, as `bsdtar` pads what it writes to a
pipe, was called damaged. The library's reader of several gzip streams took the zeros for a bad header, and that error was no
longer ignored. The readers for bzip2 and zstd are built alike. One reader now serves all three, and passes over zeros after a
stream. Whatever follows the zeros must be another stream, so nothing goes unsearched without a question.
`but_not_one_that_is_padded_with_zeros` shows it.
