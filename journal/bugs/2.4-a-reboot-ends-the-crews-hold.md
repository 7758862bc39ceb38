# 2.4: a reboot ends the crew's hold

**Found by** the project's own list of limits.

**Seen.** A boat that rebooted during a mission took the next release.

**Cause.** The lease was timed only on the boot clock.

**Fix.** The time left is saved as it runs down, and a new boot goes on from there. A lease that 0.2.0 wrote in an
earlier boot has no such time, and may have ended long ago, so it stays ended.

**Tests.** `a_reboot_neither_ends_a_hold_nor_renews_it`, which replaces `a_reboot_ends_a_hold`, and
`a_hold_that_only_a_slow_second_place_has_is_taken_up`.

**Cost.** A hold lasts longer by the time that the boat was off, and up to a minute. It is written once a minute.
