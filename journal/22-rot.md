# Rot

**The problem.** Every read was checked, but nobody reads a running model, a fallback or an old delta until it is needed.
Then the fallback is found rotten with 30 s on the clock.

| Option | What goes wrong |
|---|---|
| Verify everything once an hour | 2.9 GB at once holds a lane for half a minute, and a rotten model runs for an hour. |
| One slow pass over everything | At 5 MB/s the running model comes round every ten minutes. |
| **Rounds: all that would hurt at once, and 150 MB of the rest** (chosen) | Old fallbacks come round only every 45 minutes. |

The figures in that table are arithmetic. Measured in `sim`, with a 600 MB model: three rots of the running model were found after 46, 170
and 91 s. Each time the boat ran its fallback 12 s later, and the mended model 19 s after that. Rotten chunks were found after
91 s and fetched again in 1.1 s.

The scrub slows to a quarter while symbols are in the air. It does not stop, or one liar could stop it. Seconds to the last boat on
`cove`, with a 600 MB model, seeds 1 to 3:

| | With the scrub | Without |
|---|---|---|
| `channel` | 189.5, 188.7, 187.8 | 187.7, 187.5, 187.7 |
| `links` | 74.4, 74.3, 73.7 | 73.4, 73.8, 75.3 |

The log is scrubbed against a third copy in memory, so an entry that rots in both files is written again within a round.

## Mending against the clock

A revert onto a rotten factory version took 55 to 86 s. It read the model to find it damaged, waited for any build, made five more
passes to write a new folder, and read that once more. Each pass is 6 s, and so is the detector's loading.

| Option | Seconds, by arithmetic |
|---|---|
| Write only the rotten blocks, in the build's lane | 30, and up to 24 more behind a build |
| A second copy of the factory version | 18, for 600 MB more |
| **Mend on the spot, in the pass that verifies** (chosen) | 18: one pass to find the rot, one for the parity, and the loading |

Measured in `sim`, on a lone boat: 18.9 s. Writing in place is safe because only verified bytes go, and only over wrong ones. It
also works on a full disk. If the rot is beyond the parity, no time is short enough, since the blocks must come from a neighbour. So
the detector gained a `stop` command: the boat then runs nothing, rather than the version that was recalled.

A model is also verified again after the detector's `check`, which costs every activation one more pass. We thought of skipping that
after a quick `check`, but then the promise would depend on a threshold.

## In the lab

`rig` cuts the power of a real ext4. The usual way is an ioctl, which needs `unsafe`. Copying the image under a live file system is
slow and not atomic. Writing to `trigger_fs_error` aborts the journal, and in a test by hand a synced file survived that and an
unsynced one did not. The store's test then cuts the power before each of the 226 operations of two upgrades and a rollback; CI takes every fifth.

## Not done

- Rot between the daemon's last read and the detector's opening cannot be seen. Only the detector could close that gap.
- The scrub reads through the page cache.
- Three faults together can still pass 30 s: a new model that is loading, and rot in both the fallback and the factory version.
- A manifest that rots in both copies while the daemon is down comes back from a neighbour, but its delta is then fetched again.
