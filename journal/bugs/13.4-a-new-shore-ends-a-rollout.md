# 13.4: a new shore that started first ended the first shore's rollout

**Found by** an independent check of several shores.

**Seen.** A fleet that had staged only on an added track grew to three shores. The new one was started before the first had been restarted, and the first gave up its rollout, "since another shore leads".

**Cause.** The empty shore took charge after five seconds and signed lists. Neither had staged on the default track, so chance decided which stood by.

**Fix.** A shore that has no history, and has not read a complete log, never takes charge and draws no reports to itself. The others pass it over when they choose a stand-in.

**Tests.** `a_new_shore_signs_no_list_until_it_has_joined` and `nor_does_it_keep_a_shore_without_a_majority_from_taking_charge`.

**Cost.** Until it has joined, such a shore shows its alerts in `status` but enters and notifies none, and recalls nothing by itself.
