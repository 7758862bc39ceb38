# Z2: one read error ends a hold

**Seen.** By an independent check, on real daemons. `hold 1h` exited 0. The daemon restarted, and its one read of `data/hold` gave EIO. It said nothing, and activated the version that was waiting.

**Cause.** `lease::remaining` reads the note once, and takes any error for no hold. The note has no second copy either.

**Open.** No fix has been tried. `a_hold_delays_activation::one_error_from_the_disk_ends_no_hold` is expected to fail.
