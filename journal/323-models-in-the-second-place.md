# Which models shore's second place keeps

## The problem

The second place held deltas alone. After 64 releases they lead on from a model that
[only the data folder has](bugs/16.21-the-data-folder-has-the-only-base.md), and
[nothing could repair](bugs/16.22-damage-beyond-the-parity.md) that model beyond its parity.

## The options

| Option | Space with 600 MB models | Against |
|---|---|---|
| Every delta back to the factory's | 2.3 GB more each year | It is unbounded, and was dropped once before. |
| The newest model | 600 MB from the first release | A delta leads only forward, so every fallback is lost. |
| The base of the oldest delta there | 600 MB | With `disk.deltas` set, shore has not got that model. |
| Each model that shore keeps without its delta | 600 MB from the 65th release | With `disk.deltas = 2` that is six models or more. |

We built only the last. The second place can then build whatever the data folder can, given the factory version, which
every boat has.

## Details that matter

- Each release moves the anchor, and the copy of the new one takes time. So the old copy stays until the new one is whole,
  and the second place keeps two more deltas, which lead from the old to the new. To make `publish` wait for 600 MB was the
  other way.
- A job copies 32 blocks, because `publish` waits for its delta in the same lane.
- A copy must leave room for one more model, since by default the places share a disk, and a build needs that room. The disk
  interface cannot ask for free space, so the check writes that many zeros.
- The models give way to the newest delta if there is no room, since no boat has that yet.
- A model is built again in the lane of the spare copies. Reading the second place as one more source of a build would be
  less code, but a hung second place would then stop every build.
