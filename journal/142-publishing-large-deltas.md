# Publishing a large delta, and the other commands' times

## `publish`

A 450 MB delta of a 600 MB model took 920 MB, because the delta was in memory twice: as recipes and as chunks, and then as chunks and as a bundle. The recipes now go to an unnamed
temporary file, and the bundle is streamed from there through a pipe. Each chunk is checked again as it is read. The peak is 105 MB, and the bundle is the same, byte for byte.
Shore already took a bundle in parts of 2 MB.

The first guess was that zstd took the time. On bytes that do not compress, the profile was flat: BLAKE3 14%, finding anchors 10%, copying from the page cache 8%, the matcher 9% and zstd 4%.
The cost is a dozen passes over the two models, and most are there to catch a file that changes meanwhile. So the passes stay, and those that can run on up to eight threads. The matcher is still
sequential, because each guess starts from the last match, and a delta must not depend on the number of cores.

On a quiet machine, a 45 MB delta took 5.35 s and 128 MB before, and 2.34 s and 79 MB after. That is one run each, includes the group commit at shore, and flatters the change,
since `backup`, which only had fewer files to copy, was also three times as quick in the second run. With no core free the threads gain nothing: the 450 MB delta took 6.5 s, against 6.0 and 8.3 before.

## The other commands

`bench/commands.py` times them all. With a 600 MB model, every command that reads no model ends within a quarter of a second. With 9,000 boats in memory, the slowest are `enrol` (3.9 s) and `revoke` (0.9 s).
A run with a 6 GB model did not end within 200 s, and gave no figures.

The worst gap found was in models of many files: `new-fleet` took 9.2 s for 160 MB in 16,000 files. Every read walked the whole list of files, and now it searches the list.
In one run each on a busy machine, `new-fleet` then took 2.1 s, and `publish` 2.5 s in place of 5.8.
Reading the same code showed that parity grew with the square of the model. Its stripes shared a fixed 4 MB, so 6 GB meant eight million reads of 768 bytes. They may now take a fifth of what the parity itself does, which makes that a ninth as many. That gain was not timed.

Two gaps remain. A build reads and hashes every block twice, so that one which cannot finish writes nothing. The parity is made whole in memory, which takes shore to 48 MB with a 600 MB model.
