# 3.100: two large reverts at once are late on a slow disk

This is a limit.

**Found by** the measurements of tracks, in entry 216.

**Seen.** Two tracks reverted 600 MB models together, on a disk that reads 55 MB/s. The second was stopped at 20 s, and had its fallback at 32.7 s.

**Why no boat can do better.** Take one boat whose fallbacks are sound, and one where a bit has flipped in either since it was last read. Only a reading tells them apart, and promise 1 forbids loading the corrupt one. So both are read, and then each detector reads its own. Unless memory holds the models in between, which is the kernel's choice, that is 2,400 MB. The disk gives 1,650 MB in 30 s.

The simulator lets one verification overlap one load at no cost, so its figure is that of three readings.

**Tests.** `two_large_models_revert_together_in_time` holds at 80 MB/s. `even_on_a_disk_that_cannot_read_three_of_them_in_that_time` is expected to fail.
