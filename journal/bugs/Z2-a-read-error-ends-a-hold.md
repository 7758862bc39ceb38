# Z2: one read error ends a hold

**Seen.** By an independent check, on real daemons. `hold 1h` exited 0. The daemon restarted, and its one read of `data/hold` gave EIO. It said nothing, and activated the version that was waiting.

**Cause.** `lease::remaining` reads the note once, and takes any error for no hold. The note has no second copy either.

**Fix.** The note is read up to three times. If it still cannot be read, or is damaged, it may be of any hold, so the boat is held for the longest: 12 hours. It says so in its log and its status, and writes the note anew.

**Tests.** `one_error_from_the_disk_ends_no_hold` and `nor_does_a_damaged_note`.

**Cost.** A boat whose old note is damaged moves forward up to 12 hours late, unless someone runs `hold 0s`. No revert waits.

**An independent check** read the fix for its edges, and found nothing. It ran only the tests that there were.
