# How far apart senders keep on real air

## The problem

In `physical`, an eighth of the turns failed for most of their listeners, nearly always because of a sender that those listeners could not decode.

| Share of listeners that heard their sender | The nearest other sender is 1.1 ranges off | 1.3 | 1.5 | 1.7 |
|---|--:|--:|--:|--:|
| Their own is 0.5 ranges off | 99% | 99% | 100% | 100% |
| 0.75 | 66% | 90% | 98% | 99% |
| 0.95 | 11% | 34% | 58% | 78% |

## Options, in the model

Each figure is the mean of three to six runs, and is good to about 10 s, or 15 s for `sea`.

| Option | `physical` | `sea` |
|---|--:|--:|
| The gap that boats learnt: 1.16 ranges, and 1.5 in `sea` | 999 | 1,422 |
| **A tenth wider** | 968 | 1,348 |
| A fifth wider | 975 | 1,364 |
| A claim names its most exposed listener, and others keep clear of that boat | 980 | |
| That, and a tenth wider | 970 | |
| Knowing exactly which pairs defer to each other | 1,006 | |
| Adding up the power of all known claims, from their positions | | 1,372 |
| A wider gap, and no beacon is lost | | 1,301 |
| An oracle stops exactly the senders that would slow a stronger one | | 1,280 |
| A short search over 17 constants | | 1,325 |

Reckoning each listener's signal against its interference was tried in an earlier form of the model. It was 30 to 40 s slower, even with the true powers. That is the [third time](62-positions.md) that this idea has lost.
Nothing beat a wider gap by enough to pay for a new message.

## A wider gap

A boat keeps the limit that would have done best over its trials, and a slowed turn outweighed two clear ones. It now outweighs six. That changes little where the limit is sharp.
On 309 boats in `physical`, a weight of eight took the median boat from 1,088 s to 1,048 s, and the last from 1,126 s to 1,108 s, over three seeds.

With six for every trial, three seeds of `wide-sense` took 940 s against 922 s. That may be noise, but a turn that an unheard winner slowed now weighs more too, and a false limit is never tried again.
So a boat's first two slowed turns still count for two. We did not measure that precaution alone.

## Honest relays lost their say

As a run of `physical` went on, more boats were muted for winning and not sending, and up to a tenth of the winners were in each other's range. A real radio hears the nearer of two senders through the other.
The listener between them took that to mean that the other had not sent, and stopped echoing its claims. With the check off, the median boat of those 309 went from 1,048 s to 1,008 s.
A round that an expected winner filled is now no evidence against another winner, unless that winner's own listeners heard nothing.

## Learning the gap sooner

In one run of `wide-sense` the median boat had five chunks after 158 s, against 116 s in calm air, and most clashes came in those rounds. We did not build a way to learn the gap while idle, or to pass it ahead of the chunks.
In the model, knowing no gap for the first twelve rounds costs nothing (894 s either way), since the weaker sender soon stops. And a gap that spread by hearsay would let one false trial slow the whole fleet.
