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
