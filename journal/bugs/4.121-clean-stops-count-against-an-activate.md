# Three clean stops count as an `activate` that takes the boat down

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** The daemon was told to end three times during an inherited `activate`, and then put off its next load.

**Cause.** The count of [4.51](4.51-a-configs-command-takes-the-boat-down.md) is not taken back when a run ends in order.

**Fix.** A run that ends in order clears the count of each track that it has loaded, as it does the launcher's own count.

**Test.** `clean_stops_do_not_count_against_an_inherited_activate`.

**Cost.** Such an end waits up to a second for the save. An `activate` that shuts the computer down in order is not counted.
