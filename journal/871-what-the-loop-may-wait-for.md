# What the protocol loop may wait for

The loop that reverts a boat was found parsing the output of `health`, and connecting to a path. We went through the
rest of `station/` for anything that opens a path, waits on a channel, or does work that a command or a caller can enlarge.

| On the loop | What we did |
|---|---|
| Parsing `health`, twice | Moved to the command's thread, and made linear. Moving alone would have left a core busy for a minute at each run, and the boat without scores. |
| Connecting to the gate | Moved to a thread of its own. |
| Waiting up to 2 s for an aborted `check` or `may_switch` | Removed. |
| The same wait for `activate` or `stop` | Kept. The boat must not say that it has heard a rollback while that version may still be loaded. |
| Handing the node each metric | Kept. The supervisor keeps 256 KiB of output, whatever the command prints. |
| Reading `/proc/net` and `/sys/class/net` | Kept. The kernel answers from memory. |
| Waiting, with a limit, for a note to be saved before a trial or a look back | Kept. The daemon is about to end. |

We measured the parse on a busy computer. The new figures are what `doctor` took beyond its time for the output `0.9`.

| Output | Before | Now |
|---|---|---|
| 256 KiB: one long heading above thousands of scores | 25 s, twice, on the loop | 0.04 s, off the loop |
| The same ten times over | | 0.04 s |
| 2.9 MB of pairs on one line | | 0.1 s |
| 2.4 MB of objects that are never closed, the slowest that we found | | 0.65 s |

With 2.8 MB of the first kind printed every second, a real boat on 0.4.0 took 63 seconds to revert. It now met the 30 seconds
in 20 runs of 20.
