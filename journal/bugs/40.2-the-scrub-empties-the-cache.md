# 40.2: the scrub emptied the cache under a load

**Found by** an independent check of what a boat runs, with a model of 600 MB on a disk that reads 28 MB/s.

**Seen.** A sound version overran `activate`, and shore recalled it. In another story the old version failed to load three times, and the boat had no model for 198 seconds.

**Cause.** For each piece of 15 MB, the scrub dropped the whole file from the cache. The model that had just been verified was cold again, and the
detector read it a second time, beside the scrub.

**Fix.** The scrub drops only the piece that it is about to read, and begins no piece while the detector is loading.

**Test.** `the_scrub_leaves_the_rest_of_a_model_in_the_cache` checks the ranges. What the kernel then keeps was seen only on the throttled disk.

**Cost.** None.
