# 590. When the gate opens

## The problem

A gate holds other traffic during a spell. All that it has held is then due at once, at every host, and hosts that cannot
hear each other collide. So openings must be spread. But a relayed message takes 26 ms for each hop, and every
millisecond of spreading is one in which it could have gone further before the next spell.

## The options

These are for 6 MB to a strip of 120 boats, nine hops deep. The rests were a cap's, of 0.65 (0.8 for `even`, 5%) with a
period of 200 ms, since the protocol's own were being built at the time. So compare the rows with each other, and not with
the results. "Spread" is the first part of the rest in which the opening falls. The lanes shut 10 ms before the rest ends,
unless the row says otherwise.

Means of seeds 1 and 2. Loss is in percent of all messages, and times are the 99th percentile in milliseconds.

| Rule | `even`, 5%: lost | `even`, 10%: lost | `relayed`, 10%: lost | Wait for a hop | End to end |
|---|--:|--:|--:|--:|--:|
| Everything as the rest begins | 1.36 | 2.22 | 6.6 | 156 | 746 |
| Each packet at its own moment of the whole rest (the first trial's rule, which reorders flows) | 0.50 | 0.64 | 5.5 | 199 | 1,212 |
| One queue, spread 1 | 0.65 | 0.70 | 6.3 | 201 | 1,299 |
| That, but an empty queue opens as the rest begins | 0.45 | 0.65 | 5.4 | 200 | 1,280 |
| One queue, spread 0.5 | 0.64 | 0.95 | 4.5 | 167 | 905 |
| Two lanes: own 1, relayed 0.15 | 0.65 | 0.70 | 4.9 | 173 | 792 |
| That, but an empty lane opens as the rest begins | 0.45 | 0.65 | 4.7 | 171 | 792 |
| That, with four lanes for own traffic, by flow | 0.53 | 0.68 | 5.1 | 172 | 794 |
| That, with each packet at its own moment | 0.50 | 0.64 | 4.8 | 172 | 791 |
| Two lanes, shut 20 ms early | 0.57 | 0.79 | 5.7 | 180 | 958 |

Then two lanes alone, for `relayed`, 10%, as means of seeds 1 to 4:

| Own | Relayed | Shut early, ms | Lost | Added in the worst minute | End to end |
|--:|--:|--:|--:|--:|--:|
| 1 | 0.15 | 10 | 4.8 | 5.4 | 791 |
| 1 | 0.3 | 6 | 4.2 | 5.3 | 802 |
| 1 | 0.3 | 3 | 4.4 | 5.2 | 781 |
| 1 | 0.3 | 0 | 5.6 | 7.1 | 767 |
| 1 | 0.5 | 3 | 5.0 | 6.1 | 899 |
| 0.8 | 0.35 | 3 | 4.3 | 5.1 | 782 |
| 0.8, each packet at its own moment | 0.35 | 3 | 4.2 | 5.3 | 773 |
| 0.6 | 0.4 | 3 | 4.1 | 4.8 | 778 |
| The first trial's rule | | 10 | 5.3 | 6.2 | 1,223 |

## The choice

**Two lanes, with spreads of 0.8 and 0.3, which shut 5 ms early.** Giving relayed traffic an early lane is the one large
gain: it takes a third off the journey, and a point off the loss. A spread of 0.6 for own traffic is a little better for
relayed messages, but one-hop traffic at 10% lost a third more at 0.5.

We had expected to need a moment for each packet, which no queue of a stock kernel gives without `fq`. It gains nothing for
relayed traffic, and under 0.2 points for one-hop traffic, because a host seldom holds more than a few packets. Opening
an empty lane early gains as little, and the gate would have to watch the queue. So a closure is just two times, and
[the kernel can keep it](591-the-kernel-keeps-the-deadline.md).

No rule brought relayed loss under 4% at this length of rest. So the rest's length must do the remainder.

## Where radios forward by themselves

With `gate = "source"`, a message is held once, and its later hops run into long spells. With the protocol's first rests, on
the strip with seed 1, the worst minute added 34 points to relayed loss, against 6 with no gate at all. So the manual says
not to install a gate there. The lab had also let such hosts count what their radios relayed, and no longer does.

## Urgent traffic

"At once, and again in the next rest" cannot apply at every hop. Each copy that met a relay in a spell would be copied
again, about sixfold in each period. So only the first host copies, and it clears the copy's mark. The first packet then
goes at once all the way, and the second goes through every gate like any other. The lab has no urgent messages, so their loss
is not measured.
