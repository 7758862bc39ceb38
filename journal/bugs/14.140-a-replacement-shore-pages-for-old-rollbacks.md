# A replacement shore pages for every old rollback

**Found by** an independent check of clients and connectors.

**How it showed.** The operator had rolled back versions 2 and 3, and the fleet ran version 4. After `new-shore`, shore sent
`recalled` for both, and its metric dated a recall to that moment.

**Cause.** A new shore hears old rollbacks from the boats. The alert left those out, but the notifications and the metric
each took any rollback that was not given here.

**Fix.** Both now ask `status/news.rs`. A rollback is no news if shore heard it together with its release, and a newer
version is staged for every boat. Records come in any order, so that is decided once shore has compared records with the boats, or after two
minutes. A rollback of an older version that comes later is still told.

**Test.** `a_replacement_shore_pages_for_no_rollback_from_which_the_fleet_has_moved_on`.

**Cost.** While shore is catching up, word of a rollback whose release is new to it can be two minutes late. The alert is not
delayed.

**The first fix went too far.** It took any stage of a newer version for proof that the fleet had moved on. An independent check of the fix had a crew roll back the version that
three boats in four ran, beside one canary of the next, and nobody was told. The test of that is `a_replacement_shore_pages_for_a_rollback_though_a_newer_version_has_a_canary`.

The same check found that a rollback still paged once the boats had forgotten its release, since the two then never come together. One that comes with no release, while a restored or
replaced shore is catching up, now counts as old too: `nor_for_one_whose_release_the_boats_have_forgotten`.

A third check found the same silence if the newer version was for every boat with a label, or had been rolled back. Neither counts now (`or_is_for_every_boat_with_a_label`,
`or_was_itself_rolled_back`). Shore's view had the labels of only the newest staged version, so an older one with labels still counted. It now lists them all (`even_if_a_still_newer_one_is_on_trial`).
