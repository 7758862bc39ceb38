# 1.3: a boat with no label and a new data folder ignored a rollback

**Seen.** By an independent check of recorded histories. A boat lost a track's label, and then its `data/`. It heard the rollback, and its detector still had that version a minute later.

**Cause.** Only `data/` remembered that the track had run, so the boat believed that it only relayed it.

**Fix.** The boat minds every track in [the record of the detectors](../260-the-record-of-the-detectors.md).

**Test.** `a_boat_that_has_lost_its_label_and_its_data_folder_still_obeys_a_rollback`.

**Cost.** Such a boat fetches and loads the track's first version, since no stage includes it any more.
