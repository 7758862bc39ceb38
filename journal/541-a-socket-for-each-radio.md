# 541. A socket for each radio

## The problem

The protocol can use four radios, but the daemon had one socket, and its config one `[radio]`. A boat can also return to
its packaged program at any time, and version 0.3.0 refuses a config with a key that it does not know.

## What each radio has

Each has its own socket, routes, table of addresses, list of echoes and listener for probes. The loop reads at most 64
datagrams from each in a turn, so a flood on one cannot shut out another.

We had planned one list of echoes for all sockets. Two bridged radios would otherwise bring a boat its own name, and it
would turn the fleet wary. That became needless once a frame's header named its radio: the node drops a frame from another
radio before it looks at the name, and counts it. One list would have hidden that count, which is how `status` notices
a bridge. A stray frame teaches no address.

Shore used to refuse to start without its radio. It now refuses only if it can open none, because a shore with one dead
radio must still be able to give a rollback. Two radios that would need the same socket are refused in the config. At run
time, whichever came up first would have shut the other out.

## Not stranding a boat

| Where `[radios.2]` is written | What the package of 0.3.0 does |
|---|---|
| In a config release | It fails three starts, and the launcher then drops the release. The boat runs on its own file. |
| In the boat's own file | It turns to the last config that worked. But the new program had just replaced that copy with the new text, so the launcher could have started nothing at the next boot. |
| In a second file, which 0.3.0 ignores | It would work. We did not build it, since the backup, the copy and `doctor` would each need to know of two files. |

The second row is an easy slip, and nothing shows it until the next boot. So the copy now leaves out the keys that 0.3.0
does not know, and has the whole text in comments above them. The old program reads the keys, and the new one the comments.
We first thought of two copies, but an old program would update only one, and the other would go stale.

That protection lies in the second place, and a boat that has lost that place has none. The manual therefore says to use
a config release. `verify/upgrade/further_radios.py` plays both rows against the real 0.3.0.

A release that only changes a further radio's cap used to be impossible to publish, since shore tries each release on a
typical config, which has one radio. It now draws a warning instead.

## Real daemons beside the simulator

Both played one scenario with two channels of 2 Mbps at 20% loss, on seed 540001, in a development build. The figures are
seconds until the last boat held the delta.

| Fleet | Delta | `sim` | `rig` |
|---|--:|--:|--:|
| `line.csv`, 9 boats | 4 MB | 54.2 | 56.0 |
| `bay.csv`, 100 boats | 9 MB | 106.0 | It was stopped after 290 s, set-up included. |

No boat of the bay had the delta a minute before that stop. Its daemons shared eight cores with the whole suite of daemon
tests, at a load of about 280, so we think that they were starved. That is not shown, and the run must be repeated on a quiet
machine. Nobody has yet run 1,000 real daemons with two radios.
