# 1.9: a file that was corrupted as it loaded ran for minutes

**Seen.** By an earlier independent check (L5), and taken up again by a review of the known bugs.

**Cause.** The detector reads the files after their verification, and only the next round of the scrub read them again.

**Fix.** Each load is followed at once by a reading of the whole model, which gives way to a revert. Corruption is then found within one reading, and repaired or replaced as any other.

**Not taken.** Only fs-verity or a sealed copy in memory would keep the bytes from being loaded at all. The first needs a file system that was made for it, and the second 600 MB and another path than `current`.

**What is left is a limit.** Take two loads, in one of which a bit flips after the daemon's last reading and before the detector's. The daemon has seen the same in both, and must load in the other. Only the kernel stands between the disk and the detector. A copy in memory cannot be what `current` leads to, as [1.101](1.101-current-on-a-read-only-disk.md) shows.

**Test.** `a_model_that_is_corrupted_as_it_is_opened_is_repaired_and_loaded_again_at_once` allows 5 s, where it allowed 90. `a_model_that_is_corrupted_as_it_is_opened_is_never_loaded` is still expected to fail.

**Cost.** One more reading of the model after each load: 6 s for 600 MB at 100 MB/s, during which a build waits.
