# Another fleet's second place gives a boat its commands and its hold

**Found by** an independent check of upgrades at sea. 0.2.0 took the hold too, but had no commands there.

**How it showed.** `status` said that the second place was ignored. Yet the boat ran the other boat's `activate`, took its hold of six hours, and overwrote both files.

**Cause.** Only the code for records compared the place's charter. The small JSON files were read and written without it.

**Fix.** The one reader and the one writer of those files make the same check as the records do. The charter comes from the identity folder, so a hung or empty data folder does not matter. A boat whose identity has no charter yet makes no check in that run.

**Test.** `another_fleets_second_place_gives_no_commands_and_no_hold`.
