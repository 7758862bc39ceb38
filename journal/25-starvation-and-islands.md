# Rare chunks and stale islands

Kestrel's failures at scale are in `scenarios/faults/`, on both radios, with 100 boats and 9 MB (`bay`) and with 1,000 and 45 MB (`kestrel`).
None of them needed a change to the protocol. Each figure is one run in `sim`, in seconds.

| | `bay`, channel | `bay`, links | `kestrel`, channel | `kestrel`, links |
|---|---|---|---|---|
| Shore dies when the boats hold one copy between them, at | 149 | 55 | 690 | 270 |
| The last boat still has it, at | 206 | 88 | 837 | 349 |
| A ferry reaches an outpost that lost its relay, and all ten boats are done after | 4.5 | 9.0 | 8.0 | 6.8 |
| An island three hours stale has reverted, from contact | 0.8 | 1.6 | 13.8 | 12.5 |

"One copy between them" could not be written with `when`, which waits for one boat to hold a share. So it gained `together`. Our first version
asked every disk about every chunk fifty times a second. It now stops at the first chunk that is nowhere.

A delta of 9 MB, or of 45 MB on a channel, has too few chunks for the relay to die at 99%. So `relay-cut-at-99-*` use larger ones. In `bay`
the outpost is then done 8.5 s after the ferry comes on a channel, and 6.8 s after on links.

We expected no boat at all to finish the bad delta after the island rejoined. One did, 78 ms after contact. The test now forbids it
only of boats outside the island, which have heard the rollback or have nobody to get the bytes from.

That test saw only whole deltas. The simulator now notes every symbol of a rolled-back version: in `bay` the island sent its last one 1.0 s
after contact, and nobody outside sent any.

Run again on `links` with 1,000 boats, at `4ebdda3`, both passed: the outpost was done 6.9 s after the ferry came, and the stale island
had settled 13 s after contact.
