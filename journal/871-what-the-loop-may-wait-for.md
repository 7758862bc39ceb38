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
