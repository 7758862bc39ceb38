# 641. A lease that ends when the lanes are empty

## The problem

On an overloaded host, a heartbeat overtook two others in two runs of ten, always just after a fault
([591](591-the-kernel-keeps-the-deadline.md)). The check of order was then loosened, which it should not have been.

There were two causes, one in the gate and one in the check.

## The cause in the gate

Traffic passes through the lanes only during a lease, so a flow has two paths, and can be reordered only where it changes from
one to the other. That is why a run with no faults kept its order. The lease ended 300 ms after the last closure began, by the
clock. But a lane does not drain by the clock. Its ballast was fifty pieces, each with a timer of its own, and the queue makes up
only 1 ms for a timer that is late. So a stalled kernel could leave packets in a lane when the lease ended.

A script ended a closure again and again, beside 100 packets a second:

| | Old gate: packets overtaken | New gate |
|---|--:|--:|
| 12 ends, of which four had the lanes slowed to half their rate | 5 | 0 |
| 89 ends, beside six busy processes on two cores | 0 | 0 |

So a late lane does it, but busy processes alone do not make a lane that late.

## The cause in the check

We took that for the whole answer, and made the check strict again. It passed four times, and then failed three runs of five on a busier machine. The
overtaken heartbeats had taken 95, 143 and 143 ms, which are just over two and three of their intervals. So each had left its lane in the
very millisecond in which a later one was sent.

The check judged the order at the receiver, beyond a veth and a bridge. A veth queues each frame on the processor that sent it. A lane's burst can wait on one
processor while a fresh packet passes on another, after both have left the radio's queue in order. To see that, we tapped the sender's radio too, while gates were
started and killed. Of 37,000 packets, one overtook others at the receiver, and **none was out of order at the radio.** That is probably what
was seen at first too, where one heartbeat overtook two.

The check now takes the order from that tap, and allows no exception. It still fails on the old gate with slowed lanes.

## The options for the lease

| Option | Verdict |
|---|---|
| Traffic always passes through the lanes | It cannot be reordered at all, but it is limited to 32 Mbps for good, and each second's test holds it for 20 ms. |
| Each packet that enters a lane renews the lease | The same, for any flow that never pauses. |
| A marker that returns from the lane ends the lease | It needs a veth pair, since a packet that returns meets no rules. |
| **The gate ends the lease once it has seen the queues empty** | Chosen. A dead gate's lease lasts 30 s, in which the lanes are open. |

`verify/gate` also kills the gate while the lanes are slowed to a quarter.

The lanes are now [shut nearly all the time](640-a-period-played-back-in-the-rest.md), so lateness would add up from one period
to the next. A marker that leaves late therefore takes as much off the ballast that follows.

## Fragments

A later IPv4 fragment has no port, so the rule that let Driftnet's own through let everybody's through. The first fragment of a datagram on
Driftnet's port now enters its addresses and its id in a set, for half a second, and only fragments that match pass.
Before, the later fragments of a held datagram went in the spell. Now none of 34 did.
