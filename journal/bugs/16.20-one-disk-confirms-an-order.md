# 16.20: an order that one disk alone saved is lost with it

**Found by** the project, which listed it as a limit. An independent audit of the limits showed that it could be fixed.

**Seen.** With the second place failing, slow or full, `publish` and `rollback` exited with 0, and the API answered 204.
The loss of `data/` before any boat heard then lost the order. Only `publish` warned.

**Cause.** `Node::outcome` took either place for enough. The wait for a delta's copy was in the command, and changed no exit code.

**Fix.** The node answers once both places have, and for a release once the delta's copy is made. If either fails, the order
is in force and the command exits with 6. A repeat tries the failed place again at once. See [322](../322-exit-0-means-both-places.md).

**Tests.** `an_order_that_one_place_saved_exits_6_and_a_repeat_exits_0_once_that_is_mended` and
`a_confirmed_rollback_outlives_the_data_folder_however_slow_the_second_place_is`. The tests that gave an order while one place
failed expected 0. They demand 6 and the name of the place, and keep their other assertions.

**Cost.** An order waits for the slower place: up to 8 s if one hangs, and for a delta 15 s and a fifth of a second for each
megabyte. While a place is dead every order exits with 6, so a script stops there, and `rollout --wait` does not wait.

**What is left.** The loss of both places is a limit, and `a_release_that_no_boat_heard_outlives_both_of_shores_places` is still expected to fail.
