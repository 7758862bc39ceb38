# 40.22: a notification names only ten boats

**Seen.** By an independent check of clients and connectors. Twenty-two boats stopped their detectors after a rollback, and a fix
mended them. One notification ended in "and 6 more", and nothing ever named those six, though the manual promises that.

**Cause.** The group's names went through the function that shortens a list for display, and were then counted as told. A full queue
could also fold two groups whose texts were alike, and whose other boats differed.

**Fix.** The JSON has a field `boats` with every name, and the queue folds only notifications that have the same boats. A group of
over 1,000 is sent in parts, since a command gets the JSON in one variable, which Linux limits to 128 KiB.

**Tests.** `a_receiver_is_sent_the_name_of_every_boat_of_a_group` and
`groups_that_differ_only_in_the_boats_that_their_text_leaves_out_are_not_folded`.

**Cost.** None. The text, which a chat service shows, still names ten.
