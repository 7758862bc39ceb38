# `rollout wait` denies a replaced rollout once its entries are archived

**Found by** an independent check of the record of clients' requests.

**How it showed.** It exited with 5 at first, and after 1,100 more entries with 1 and "shore knows of no rollout".

**Cause.** A rollout whose place another takes gets no entry, so no ending was kept for it.

**Fix.** A rollout counts as superseded from its beginning until an entry says otherwise, and that is shown only once it
is not under way.

**Test.** `a_rollout_whose_place_another_took_has_an_ending_without_its_entries`.
