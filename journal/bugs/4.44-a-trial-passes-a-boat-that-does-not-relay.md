# 4.44: a trial passes a boat that no longer relays

**Found by** the project's own list of limits.

**Seen.** A config with `radio.neighbours = [shore]` passed its trial, and cut off every boat behind. So did a gateway's config with a dead radio.

**Cause.** The only evidence was shore's answer to the boat itself.

**Fix.** The daemon before the trial notes which neighbours are further from shore. One of them must advertise a list that shore signed during the trial. [319](../319-a-trial-needs-a-control.md) has the options.

**Tests.** `from_a_config_with_which_it_reaches_shore_and_not_the_boat_behind_it`. No test has a gateway.

**Cost.** A trial lasts a hello longer. One fails if every boat behind leaves just then, and a captured boat that is the only one behind can fail all three.

**What is left.** A trial for which 0.2.0 asks has no such note. One passes if it cuts off only some of the boats behind, or relays lists and not chunks. The boat itself still hears the rollback then.

A boat that sails away as the trial begins shows no list either, so to demand one of every boat would fail good releases. That was not built. `or_only_one_of_two_boats_behind_it` is expected to fail, and any fix must keep `but_not_because_one_of_them_sails_away`.
