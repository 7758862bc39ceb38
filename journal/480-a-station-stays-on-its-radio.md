# A station stays on its radio

Three faults lay between the daemon's socket and the radio. The simulator cannot show any of them, since it has no kernel.

## Neighbours that are away

**Seen.** Two stations in range each listed 300 absent neighbours before the present one, and did not meet in two minutes.
Linux keeps a frame for an address that does not answer ARP for three seconds, and charges it to the socket. The default buffer
holds about 240 small frames, and the list was always walked in the same order.

| Option | Why it was taken or left |
|---|---|
| A larger send buffer | It only moves the limit, and `wmem_max` lets an ordinary user double it at most. A longer queue also holds up a rollback on a slow radio. |
| A second socket for the silent | Its frames would come from another port, and a listed address is trusted by its port too. `SO_REUSEPORT` would share out what arrives. |
| A fixed number of silent addresses for each frame | Where silence costs nothing, as on a tunnel or with static ARP, a rollback would no longer reach every listed station at once. |
| **The heard first, and the silent in turn while over half of the buffer is free** | Taken. The kernel says how much silence costs: a UDP socket is writable exactly while over half is free. |

Only the last was built. A hello then tried 129 of the 301 addresses, the stations met in 11 s, and no send failed.

`doctor` has a blocking socket, and waited three seconds for each round of its roll call. It now gives each eight addresses a
socket of their own, and calls them all at once.

**Left.** If hundreds of neighbours that were heard vanish at once, they count as heard for another minute. They are tried after
those heard since, but can still fill the buffer for three seconds at a time.

## The default route

**Seen.** With no `interface`, and the radio down, frames left by the satellite link and no error was counted.

| Option | Why it was taken or left |
|---|---|
| Require `interface` | It refuses a config that the manual gives, and a station with one interface for each link has no single name to give. |
| `SO_DONTROUTE` | It is one call, but wrong both ways. Babel and OLSR reach a neighbour through a gateway, which it forbids. A modem's `default dev ppp0` has no gateway, so it allows that. |
| Read the routes, and skip an address that only the default reaches | Frames leak from the moment that the radio goes down until the next reading. |
| **Read the routes each second, and pin each frame to its route's interface** | Taken. With `IP_PKTINFO` the kernel refuses a frame whose interface has gone down, so nothing leaks. |

Netlink would give the kernel's own answer, but the unit's sandbox forbids it, so the routes come from `/proc/net/route`.

That file has only the main table, which cut off a mesh that keeps its routes in another. For an address that it lacks, a socket
is now connected, which sends nothing, to learn the source that the kernel would use. The frame goes if that differs from the
source for a reserved address, which only a default route reaches. This cannot replace the table, because a station with one
network has the same source for both.

A tunnel's route to `10.0.0.0/8` took the frames of a radio on `10.1.2.0/24` that had gone down. Refusing every route with a
gateway would cut off Babel and OLSR. So the routes that have gone are remembered, and one of them beats a wider route through a gateway.
A radio that has been down since the start leaves nothing to remember.

**Cost.** A station whose neighbours are reached only by the default route, or by another table from the same source address,
must now name its interface. A boat that does not will fail the new program's trial, and return.

## A deaf station

`doctor` read only the interface's flags and MTU. It now asks whether a frame that arrives there can reach the socket: not if a
bridge or a bond takes it, if there is no IPv4 address, or if `bind` names another interface's. A broadcast to another port than
`bind`'s is a problem too. The daemon still starts on such a config, because two stations with crossed ports do work, and a boat
must load its model whatever its radio does.

The recipe for 802.11s now raises the limit of 32 peers. That was read in Linux's defaults, and no crowd was tried.
