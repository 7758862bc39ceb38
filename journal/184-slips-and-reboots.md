# Slips in mid-release, and reboots

## A change of pace cost a turn

In two traces, relays in different places stopped after a few symbols, in the very round in which the parameters changed. A symbol's number is the schedule's clock divided by the time of a frame.
After 200 s, a change of a quarter percent moves that count by 80. The last round's final symbols, which arrive 20 ms late, then looked like a rival's in the new round, and the relay gave way.

The count now divides by the frame's time rounded to five bits, which a small change seldom moves. Each such slip cost 19 s, and we saw one in two of the three runs that we read closely. We did not time this change alone.

We also considered damping the changes, since rounds wander between 978 and 989 frames. [The optimum is flat](116-header-slots-and-margin.md) there, so we left them.

## A relay's neighbour took its round

The phase favoured every boat at the right hop. A boat that only mended a hole at the relay beside it could thus beat that relay. The phase now favours a plan only if a quarter of its utility is further from shore.
In the model that gains 2 s on 56 fleets with a lone relay, and 9 s on the crowds among them.

The coordinator also got the points for relaying in its first election, and so sent a second chunk while its neighbours should have passed on the first. It no longer does.

## Reboots

With a tenth of the boats rebooting each minute, a release took 1.46 times as long as in a calm fleet. [Entry 125](125-boats-that-reboot.md) blamed the repairs. But the model, which has the same repairs, took only 1.10 times as long.

A trace showed why. A boat in a crowd counts for less than a lone one, and a boat that has just started knows of no crowd. So each rebooted boat weighed seven times a usual leaf, and more than most relays.
For its first twelve seconds a boat now assumes at least ten neighbours.

| `reboots-channel`, seeds 1001201 to 1001203 | Seconds | Times the calm 644 s |
|---|---|--:|
| Before, at `6c45c0b3` | 1,048, 945, 974 | 1.54 |
| A rebooted boat makes no claim in its first election | 996, 976, 941 | 1.51 |
| It assumes a crowd (kept) | 890, 843, 858 | 1.34 |
| Both | 942, 826, 906 | 1.38 |
| The kept rule, on the build without [the deleted rules](183-a-quiet-start.md) | 831, 968, 844 | 1.37 |

The last three rows cannot be told apart, so the simpler stays. **The target of 1.2 is missed.** In the traces, boats come back in the middle of a round, and senders then split their turns between part chunks for many rounds.
The model has no such boats. [A code across chunks and the median lag](185-what-did-not-shorten-a-round.md) did not pay there.
