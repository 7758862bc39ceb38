# A release is remembered while it is some boat's newest

**The problem.** Stations kept the newest 64 releases, and the newest eight that were staged for every boat. A release for one label fell out after 64 for other boats, though
it was that label's current one. The eight places also counted releases that were rolled back, so the fleet could forget the one that it ran.

**The rule.** Walk the live releases from the newest. One is *in service* if a stage of it includes a boat that no newer one includes. That covers labels, a rollout that
stopped halfway, a holdback and any number of rollbacks, with no rule for each. Revoked boats do not count. A stage whose manifest is unknown displaces nothing.

**Why the window itself did not grow.** That was the first plan, and it fails twice.

- The digest would differ from that of 0.2.0 for good, in just the fleets that need the fix. Old boats would doubt their records, and fetch and refuse the same manifest after every inventory, while the upgrade was crossing them.
- The window works because no record outside it affects it. A rollback brings back into service a release that every boat has forgotten.

So these records have a digest and a list of their own, `OlderInventory`, which 0.2.0 skips. A difference in that digest resets Trickle, as the other does. A fleet with no such
release sends nothing more, and draws no more random numbers.

**Bounds.** A station keeps 64 such releases on a track. Shore keeps the models of 16 that are current for some labels, and raises its alert if one is lost.

**Cost.** Up to 140 bytes in an inventory, and a model's room at shore for each label's release. Hellos do not carry the second digest, so a difference that is only there waits for
the next inventory, which can be minutes. A relay on 0.2.0 does not pass these records on.
