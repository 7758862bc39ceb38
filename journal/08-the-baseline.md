# The baseline

Commit `61eb8dfc20a3c2c631ee315a5eed1a8e7fbb141e`, tagged `baseline`, is the first whole Driftnet. Its transfer is plain:
rarest first on `links`, Rateless Deluge on `channel`. Later versions are measured against it.

| Scenario | Mode, seeds | Last boat, s | Target | Busiest link, copies |
|---|---|---|---|---|
| `bay-links` | `sim`, 1 to 3 | 98, 102, 102 | 100 | 0.62 |
| `bay-links` | `rig`, 1 | 98.0 | 100 | 0.56 |
| `bay-channel` | `sim`, 1 to 3 | 334, 334, 331 | 240 | 2.10 |
| `bay-channel` | `rig`, 1 (a few commits earlier, same transfer) | 330 | 240 | 2.13 |
| `line-channel` | `sim`, 1 to 3 | 1,173, 1,161, 1,132 | 900 | 2.03 |
| `kestrel-links` | `sim`, 1 | 501 | 360 | 0.40 |
| `kestrel-channel` | `sim`, 1 | 1,812 | 900 | 2.18 |

No run broke a promise. `bay-links` meets its deadline on the scenario's own seed and misses it on the next two, so that
pass has no slack. In `rollback-under-load` the last boat heard after 15.8 s, against 10.

The Deluge figures are within 4% of the throwaway model's (1,730 to 1,767 s, and 1,080 to 1,131 s on the line), which
had a ledger in place of bytes. So real hashing, sealing, syncing and gossip cost little, and the models can be trusted
as a guide.
