# Holds and logs from shore

Only a process on board could hold a boat, and shore saw 80 characters of a failed command. An order from shore has to be signed, wait for a boat that is away, outlast shore's restart, and work with several shores.

## How an order travels

| Option | Why, or why not |
|---|---|
| A new kind of record | Records are never dropped from the digest, so each hold would need rules for superseding, quotas and rotations. A record has no clock, so a boat could not tell a hold that had run out. Each would also cost a call to the signer. |
| A flood of its own, as questions have | A boat that misses a question is not sent it later. That repair, and the backhaul, would have been written a second time. |
| **A field in shore's list** | Chosen. Lists are signed, repaired for a boat that returns, passed between shores, and carry shore's clock. An empty field costs one byte. |

The first two were reasoned about, and not built. The order itself is an entry in shore's log, and each list names those of its boats that have not answered.

A boat confirms a hold by its number in every report, and not by a receipt. Shore therefore stores no confirmations, and a boat that has lost its disk is sent its hold again with no further rule.

## Time

The boat works out the time left from the list that brings the hold, counts it on its own clock, and lets later lists only shorten it. It saves the order's number and the time left.
So a replay renews nothing, and a reboot errs towards holding longer. The crew's hold uses the kernel's boot clock and ends at a reboot, which suits a process on board that can take it again. Shore cannot do that for a boat that is out of contact.

A first test expected a hold to end on time across a restart of shore, and it ended 180 s late. A simulated shore loses its wall clock at each start, and nothing can tell it how long it was down.
That test now allows the hold's whole length from when the boat hears it, and the limit is in the docs. [225](225-a-hold-and-a-stage-arrive-together.md) has the other surprise.

## Logs

A log is the last 8 kB, compressed into at most 12 signed pieces of a report's size. Relays carry those as they do routine reports, so they needed no change, and a log gives way to a release.
Shore asks one boat for each 125 kbit/s that the radio may use, and at most 16. The worst case is therefore 16 logs of 4.8 kB for each list, or 3% of a 2 Mbps radio on each hop, whatever the fleet's size.

[`looked-after`](../scenarios/own/looked-after.toml), seed 7, with 1,000 boats and 20% loss: each boat sent its log exactly once, and all 1,000 arrived exact, on both radios.
The floor for that window is 63 lists, or 630 s, and it took about 1,140 s, since a log from nine hops out misses the next list. Nothing was tuned.
