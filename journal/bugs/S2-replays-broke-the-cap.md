# S2: replayed frames made a station break its cap

**How it showed.** On links, one frame of a boat's was replayed from three addresses during a release. Shore, with six neighbours and a cap of 20%, sent at 86% of its radio's rate, and at 15% with no replay.

**Cause.** Since [D1](D1-stolen-addresses.md), such a boat's frames go to everyone. They were still reckoned as one frame each.

**Fix.** The daemon tells the node of the copies, and under a cap symbols wait for their air too. Nobody else has checked this.

**Test.** `nor_do_they_make_its_provider_break_the_cap`.

**Cost.** Under a cap, while the replays last, a station that feeds that boat is as many times slower as it has neighbours.
