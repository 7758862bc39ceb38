# 540. Four layers for the program

## The problem

The crate `driftnet` had 37 top-level modules, and 24 of them formed one circle of imports. The config imported the
commands, to parse a duration. `anchor` imported the daemon, to open a socket, and the daemon imported `doctor`. Five
files of the API's routes ran the command line's code, so a daemon made spinners while it took a backup.

Nothing told a reader what a change could affect, and nothing stopped the next import from making it worse.

## What the imports showed

We listed every import between two top-level modules, with the item that it names. We had guessed that the circle was
deep, but it hung on a few small items that lay one layer too high:

| Item | It lay in | It is now in |
|---|---|---|
| Durations and shares | `commands` | `host/quantities` |
| The tables `[api]` and `[notify]` | `api`, `notify` | `host/config` |
| Opening the radio's socket | `daemon` | `host/radio_socket` |
| `warn`, `random_seed`, `unix_s`, `Unfinished` | `commands`, `identity`, `notify`, `control` | `host` |
| Verifying a slot, and checking `[backhaul]` | `commands`, `daemon` | `host/slots`, `host/backhaul` |
| Whether a command can be started | `doctor` | `daemon/shell` |
| Shore's certificate, and the client | `api`, `control` | Modules of their own in `control` |

The only large knot was the API's use of the commands. Ten files of commands each held both an operation and its
printing, and were cut in two. The operations are now in `control/operations`.

## The options

| Option | Why it was kept or dropped |
|---|---|
| Four folders in one crate | Nothing would enforce their order but a script. |
| **Four crates: `host`, `control`, `daemon` and `driftnet`** | Cargo enforces the order. The daemon cannot call a command, and does not depend on the library of progress bars. |
| Each file of the daemon's loop as a top-level module | The inbox names the message of every worker, and every worker posts to the inbox. That is one design and not a knot, so they stay together in `daemon/station`. |
| Separate types for the command line's options and the API's JSON | `control` would not need clap, but each option would be written twice and could drift. One type serves both. |

The cost is that what one layer offers the next is now `pub`, so the compiler no longer reports it if it falls out of use.

## The check

`.ci/check-circles` reads the imports of every crate, and fails on a circle among top-level modules. Its first run found
one in seven other crates, which it lists as exceptions: `fit`, `lab`, `release`, `shore`, `store`, `tensors` and
`verdict`.

No test changed. The help of every command and the API's description are the same, byte for byte.
