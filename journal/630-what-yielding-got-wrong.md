# 630. What yielding got wrong

A check of [the first version](570-room-for-other-traffic.md) found two ways in which a delivery still harmed other traffic, and three in
which a station drew a wrong conclusion. *Loss* is the points added in the worst minute.

## Long frames

A rest of 8 ms barely holds one try of a frame of 1,400 bytes, which takes 6. We drew 802.11's seven tries against a fixed pattern, and failed
a clear try 24% of the time. These are the percents lost by a message whose addressee hears a hidden sender:

| Bytes | Symbols in a spell | Share 0.6 | 0.5 | 0.45 | 0.4 |
|--:|--:|--:|--:|--:|--:|
| 200 | 2 | 11 | 5.6 | 4.2 | 3.0 |
| 200 | 4 | 15 | 10 | 8.7 | 7.9 |
| 1,400 | 2 | 50 | 11 | 6.4 | 3.2 |
| 1,400 | 4 | 13 | 4.5 | 2.6 | 1.5 |

Spells of four symbols would suit long frames at the old share. We did not take them, because a channel with video also has heartbeats, which they
would harm, and because one false word could then lengthen everyone's spells. So only the rest grows, by a multiple of what the
longer frame adds. A sighting carries the length, since neighbours must agree on the period.

| `even` 5% in frames of 1,400 bytes, to 100 or 150 boats | Share | Loss | Worst boat | 99% wait, ms |
|---|--:|--:|--:|--:|
| Before, on `bay` | 0.6 | 12 to 14 | 29 to 38 | |
| The rest grows once, two fleets | 0.49 | 3.5, 4.4 | 10.8, 13.6 | 99, 118 |
| One and a half times, three fleets | 0.45 | 2.3 to 3.0 | 7.1 to 13.2 | 84 to 99 |
| **Twice** | 0.41 | 1.7 to 2.3 | 6.7 to 7.3 | 75 to 90 |

The table above had promised that once would do. It leaves out that long frames also collide more with each other. The wait is still over the
80 ms that short frames keep, since seven tries of such a frame take 60 ms by themselves.

The length is each host's mean, and the fleet takes the longest. A host that sends a few long frames among many short ones therefore gets rests for short ones.

## The first minute

A fleet that started just before a release lost 18.6 points in the half minute that sensing takes.

| Option | Verdict |
|---|---|
| Yield after every start until the channel has proved silent | It slows a silent fleet, and a boat cannot prove it alone, since traffic may be elsewhere. |
| Save the last sighting on disk | It does nothing for a first start, and adds a format. |
| A quicker test for everyone | Each boat's boot has a burst of NTP, and would slow the whole fleet for minutes. |
| **A quicker test, which only stations in their own first minute heed** | Chosen. A host that has sent in four seconds running makes an *early* sighting, which any sure one replaces. A false one costs at most that minute. Three seconds were too few: on real hosts, one IPv6 solicitation between two NTP requests was enough. |

The probe also had to stop its batches when traffic comes to light, since it begins within those seconds. With the strip started one second before the
release, `relayed` 10% then lost 2.5 points, and `even` 5% lost 1.6, while three seconds were still enough. With four, `relayed` lost 2.9. Traffic that begins in the middle of a delivery still waits half a minute for its room.

## Heartbeats both ways

Two boats that exchange heartbeats have the counters of a relay: one frame in and one out, each second. We first meant to sample at uneven times, so that
the two would fall in different samples. But among hundreds of pairs some are always in phase, and one false sighting slows the fleet. No count of an
interface can tell the two apart. The kernel can, and any process may read how many packets it has forwarded.

So matching counts are heartbeats only if they are regular, at most five a second, and the kernel forwards under half as many. A counters file says nothing
of forwarding, so there they still count as relayed. A program that relays a few regular messages by itself now gets the share for one hop, unless shore's host sends too.

## A deaf boat

A firewall that drops Driftnet's port leaves every symbol in the interface's count and none in the socket's. Such a station hears no hello either. So what a host receives counts only
within 15 s of one of Driftnet's frames. What it sends counts as before, but no longer brings a false load of symbols with it.
