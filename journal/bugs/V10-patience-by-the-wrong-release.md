# V10: a rollback's patience went by the newest release, and not by the one that was to run

**Seen.** By an independent check of [W5's fix](W5-a-retired-key-holds-a-release-back.md), on the node's bench.

- A retired key's 18 rollbacks came just before the manifest of a release under the new keys. They still held it back for 270 s.
- A boat was about to run a release under the old keys, and knew of a later one that was not staged. Six rollbacks that were new to it bought no patience, so it went ahead after 20 s, for 120. The next might have been that release's own.

**Cause.** Whether a rollback counted was settled when it came, by the newest release that the boat then knew.

**Fix.** Patience is kept for each epoch. A release waits only for that of keys which could roll it back. W5's cost is gone.

**Tests.** `even_with_rollbacks_that_come_just_before_its_manifest` and `a_later_release_under_new_keys_takes_none_of_that_patience`. **Cost.** None.

**An independent check** read the fix and found no fault.

**A later check** played 320 stories in the lab. A boat held a delta, and came back to its stage and 25 rollbacks, in fades, at 30% or 70% loss. The keys were rotated before that release, after it, while the boat was away, or never. It never ran the version. No thief took part.
