# 502. Other traffic against ns-3

The coming work on sharing the air will be tuned on [the lab's model](501-other-traffic-in-the-lab.md) of retries and
acknowledgements, so we checked it against ns-3 3.37's 802.11b at 2 Mbps. `bench/unicast.py` runs ns-3, and the test
`other_traffic_agrees_with_ns3` runs the lab, with a preamble of 386 us and a window of 32. Both lose 20% of frames at
random. Each case is one run of ten minutes, with the same messages a second on both sides.

In the star, four boats that cannot hear each other send to shore. In the line, shore broadcasts full frames, the first
boat sends to shore, and the second, which shore cannot hear, sends to the first. So half of the messages are exposed.

Each cell has the share of messages lost, the milliseconds that 99% took, and the share of broadcasts that the first boat heard.

| Case | The lab | ns-3, where every overlap spoils | ns-3 as it is |
|---|---|---|---|
| Ten boats in one place, 30% of the air | 0%, 19 | 0%, 17 | 0%, 17 |
| Star, 10% | 0.5%, 37 | 0.5%, 36 | 0.03%, 19 |
| Star, 40% | 7.4%, 100 | 6.3%, 87 | 0.7%, 48 |
| Line, a frame every 13.6 ms | 1.6%, 49, 70% | 1.6%, 41, 70% | 0.7%, 39, 74% |
| Line, every 8.5 ms | 31%, 100, 58% | 28%, 96, 59% | 13%, 78, 69% |
| Line, every 7 ms | 50%, 497, 53% | 50%, 605, 53% | 38%, 460, 65% |
| Line, 4 frames in every 40 ms | 9.0%, 63, 64% | 9.3%, 68, 64% | 6.6%, 61, 71% |
| Line, 20 frames in every 200 ms | 22%, 98, 58% | 23%, 97, 58% | 18%, 91, 68% |

We expected the last column to agree, and it did not: the lab lost up to ten times as much, and more in the light star.
The cause is the receiver, and not the rules of access. ns-3 often decodes the first of two equally strong frames, by the
gain of 802.11b's spreading code. We made it lose both, and the losses then agreed within three points, and the
broadcasts within one. Path loss with an exponent of 4 changed ns-3's own losses by a point at most, since these senders
are equally far away. The lab's physical air wants 4 dB, so it gave the same figures as its disc.

We kept the lab's rule. Faster modulations have no such gain, every published figure rests on that rule, and it errs
against us. But a design that gains only by avoiding overlaps may gain less on real 802.11b than in the lab.

One known difference may explain the rest. The lab has a single preamble, which for 802.11b includes the gap between
frames and the header of a data frame. An acknowledgement pays all of it, so an exchange is about 0.2 ms too long.

Relaying, links, fades and large fleets were not compared.
