# 592. What a host can count

## The problem

A station yields to the other traffic on its radio's interface. The daemon has no privileges, so all that it can read is the
interface's totals, and in a delivery those are 160 symbols a second beside perhaps one heartbeat.

## The options

| Option | Verdict |
|---|---|
| A packet socket, or a firewall's counters | Exact, but it needs a capability that the daemon should not have, and yielding must work with no help from the host. |
| IP's own statistics | They are for the whole host, and miss what batman-adv forwards. |
| The node subtracts its own frames | It does not know of echoes, rejected frames, probes or failed sends. |
| **The daemon subtracts what its socket sent and received** | Chosen. |

The socket counts a frame before the interface does, by as long as it is queued. Taking each second's difference, and
ignoring the negative ones, would turn every swing of the queue into traffic. So a shortfall is a debt against later seconds.
A debt that lasts for half a minute is forgiven, or frames that the kernel dropped would hide as many real ones.

A program that keeps asking for an absent host sends one ARP request a second, which is as steady as a heartbeat. We first meant to
discount short frames, but ARP padded for Ethernet has 60 bytes, and a MAVLink heartbeat has 59 or 63. So a second is ignored only if
its frames average exactly 42 bytes. A driver that counts the padding makes ARP count, which errs towards yielding.

## The rig

In the rig, other traffic exists only in the radio's model. A thousand TAP devices would have been the most faithful, but need
root and a second radio model. A hook in the daemon is against our rules. So the rig uses two keys that a user has too:
`radio.counters`, for a radio that keeps its own counts, and `radio.gate`. The subtraction and the kernel's queues are
therefore tested only in `verify/gate`, and everything from the counts to the published rests is tested at any size.

For 3 MB to 24 boats beside `even`, 5%, one run each, with the protocol's first rests:

| | `sim`: seconds; points added in the worst minute | `rig` |
|---|--:|--:|
| No gate | 110; 1.8 | 109; 1.7 |
| Gate | 68; 0.4 | 68; 0.5 |

## The forecast

A forecast takes yielding as a cap of the same share, and goes only by past deliveries that had that share. Before, a delivery on a
silent channel would have foretold one on a shared channel.

## Our own frames, taken for others

The subtraction took one datagram of one socket for one frame of the interface. A check on real daemons broke that in three ways.

| Case | The fleet's share on a silent channel | Now |
|---|--:|---|
| Two radios on one interface, with two ports | 20% | The frames of every radio on the interface are taken off. |
| An MTU of 1,400 | 30% | A datagram counts as the fragments that the interface's MTU makes of it. IP's own counts of fragments are for the whole host, so another link's would have hidden real traffic. |
| One boat's firewall drops Driftnet's port | 45% | Open. That boat's socket sees nothing, so it cannot know that a delivery is under way. |

With the first two mended, both fleets kept all of the air, and a heartbeat was still found at an MTU of 1,400 (one run each).

Two more faults are open. Both come of counting frames while symbols flow.

- **Steady drops hide a heartbeat.** With 1% of a sender's frames dropped in its kernel, its host's heartbeat was not seen in 150 s,
  against 21 s with no drops. Each drop is a fresh debt that cancels a real frame, so forgiving old debts does not help.
- **ARP makes a sender yield,** after 19 s of looking for five absent hosts. A second is excused only if its bytes match exactly,
  which a swinging queue spoils.
