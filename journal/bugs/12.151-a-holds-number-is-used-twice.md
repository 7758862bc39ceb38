# 12.151: a restored shore uses a hold's number again

**Found by** an independent check of the record of orders against the promises.

**Seen.** A script gave 96 holds, one boat at a time, within half a minute. Shore was restored from a backup without its second place, and given
`hold 6h --all`. One boat counted as confirmed and was not held. Those with higher numbers ignored the order, and `status` soon stopped naming them.

**Cause.** An order's number is the clock, or the last number plus one if that is higher. A burst of orders runs ahead of the clock, so a shore that has lost
its log can give a number that a boat already obeys. A boat confirms by naming the number alone. `status` also took any higher number for a later order that the restore had lost.

**Fix.** A hold's entry records the highest number that its boats have reported, if the log has not reached that, and the new order passes it. A number over an hour ahead is
ignored, so that a captured boat cannot use the numbers up. Only an order from the backup is hidden behind a boat's higher number.

**What is left.** A boat that has not reported when the order is given can still have a higher number. It stays listed as unconfirmed, and repeating the order reaches it.
If its number is the very same, it counts as confirmed. That needs a restore within minutes of such a burst.

**Rejected.** Numbering each boat's orders apart would change what an old log replays to. Skipping an hour of numbers at each restore would put every number ahead of the
clock for that hour, and so open the same gap to a shore that is put back by hand. Limiting orders to one a second would make a script for 900 boats take a quarter of an hour.

**Tests.** `a_new_hold_passes_the_number_of_one_that_shore_has_lost` and `or_stays_unconfirmed_if_the_boat_had_not_named_that_number_yet`.
`even_if_the_two_numbers_are_the_same` is expected to fail.

**Cost.** One optional field in the log. A shore on 0.2.0 ignores it, and would give such an order the lower number.

**An independent check of the fix** gave the burst for one track. The fix read only the default track's reports, so the bug showed again. It now reads every track's, and
`a_restored_shores_hold_passes_the_lost_ones_of_every_track` shows that.

**Since fixed.** [A hold is now a length of time](../410-a-hold-is-a-length-of-time.md), which replaces the rule above and closes what was left.
