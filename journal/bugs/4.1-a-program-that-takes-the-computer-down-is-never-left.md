# 4.1: a program that takes the computer down is never left

**Found by** an independent check of upgrades.

**Seen.** A kept program died with its launcher 23 times in 90 s, and the boat had no model.

**Cause.** The count of crashes was in memory.

**Fix.** Each start on kept slots is [counted on the disk beforehand](../267-counts-that-rescue-a-boat.md). Six that end
with the launcher set the slot aside. It is tried again while shore is silent, and at once if the packaged program fails
too.

**Tests.** `a_kept_slot_that_takes_the_computer_down_is_left_and_tried_again_ever_more_seldom`, and
`kept_slots_are_not_blamed_if_the_packaged_program_fails_too`.

**Cost.** Two more saves of the slots for each start, the first of which is awaited for up to 2 s.

**What is left.** It needs the new package.
