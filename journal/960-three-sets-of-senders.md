# 960. Three sets of senders that share one rest

Beside 5% of other traffic and no gate, the main job takes about 1,930 s, and twice its limit is 1,620. Rests take 42% of the time, and hidden hosts spoil about a fifth of
the symbols on the worst link. We tried three new designs against that, and **none won**. This entry has the first, the instrument, and what stands in the way.

| Design | How far it was built | Result |
|---|---|---|
| Three sets of senders share one rest | On the lab's radio, with recorded senders | No quicker, and the worst boat loses more |
| [Covering turns](961-covering-turns.md) | In the node | 2% quicker on small fleets, and nothing on large ones |
| [A share for each sender](962-a-share-for-each-sender.md) | In the node | No quicker |

[A higher share in fades](963-a-higher-share-in-fades.md) is quicker, but breaks the limit on a hop's wait.

## The replay

A whole simulation of 150 boats takes a quarter of a minute, and its elections differ from run to run. So [a small program](960-replay.patch) takes the winners of each round from a
trace, and plays only their symbols on the lab's own radio, beside the lab's own other traffic. It takes a second, and can send them in any pattern.

*Pace* is the share of the time that spells take, times the delivery ratio of the worst link between relays that is in steady use. Rounds are fitted to that link, so a delivery's time goes as one over
the pace. The replay has no control slots, and plays every turn in full, so it overstates control's loss: `survey` loses 4.6 points there, and lost 3.1 in the run that was recorded.

## The idea, and the result

A host's backoff stands still while it senses a sender. So only the spells that are *hidden* from it use up its tries, and a rest is needed only for those. The senders of three
rounds could then take turns symbol by symbol, and rest together. [An earlier sum](631-rounds-for-the-worst-link.md#what-failed) gave that 1.2 times the throughput.

Each cell is one replay beside 5% of `even` traffic. It has the pace, the points added in the worst minute, and those of the worst boat. The small fleets have 150 boats and were drawn with seed 601, and the large one with 602.

| Fleet | Today: one set, 0.58 | Three sets, 0.65 in all | Three sets, 0.7 | The same, in turn towards shore |
|---|---|---|---|---|
| convoys | 0.336; 2.0; 5.3 | 0.287; 1.0; 6.4 | 0.302; 1.4; 8.2 | 0.243; 1.4; 8.4 |
| survey | 0.378; 4.6; 8.1 | 0.373; 3.4; 9.8 | 0.386; 4.7; 14.6 | 0.349; 4.7; 15.0 |
| patrols | 0.338; 1.7; 11.9 | 0.370; 1.3; 11.8 | 0.380; 1.5; 16.0 | 0.279; 1.8; 15.9 |
| harbours | 0.285; 3.1; 8.4 | 0.317; 2.3; 9.6 | 0.320; 3.4; 14.5 | 0.240; 3.2; 12.4 |
| convoys, 1,000 boats | 0.308; 2.0; 10.3 | 0.300; 1.6; 12.1 | 0.317; 2.0; 11.3 | 0.302; 2.1; 13.5 |
| Mean | 0.329; 2.7; 8.8 | 0.329; 1.9; 9.9 | 0.341; 2.6; 12.9 | 0.283; 2.6; 13.0 |

At 0.65 the pace is no better, and the worst boat already loses a point more. That is before each chunk takes three times as long to cross a hop. So it was not built into the node. The sum had missed two things:

- **Held messages spoil symbols.** A host that waits out one set's spell sends as soon as that ends, which is in the next set's spell. The median link fell from about 0.69 to 0.64. Taking
  turns away from shore sends most of those messages away from the next listeners, which is why the other order is far worse.
- **The worst boat gains nothing.** A boat that hears only its feeder, and sends to a relay, is hidden from two of the three sets. Today it is safe in one round of three. With
  the sets in turn it meets two hidden spells for each rest, all the time. The fleet's mean loss does fall, but both limits must hold.

Beside 5% of relayed traffic, three sets at 0.45 lost 2.0 to 3.0 points on the small fleets, where one set at 0.35 lost 1.4 to 1.9. But a tenth of the links then delivered under about 0.65, for 0.76. That leaves a tenth
more pace, which the slower crossing of each hop would use up.

## What stands in the way of twice the limit

The time is the silent 826 s, over the share, times the cost of the worst link. To reach 1,620 s, the share would have to be 0.64 or that cost 1.14, with rounds that waste nothing.

- **The share cannot rise.** At 0.64 the five replays above lost 3.8 points in place of 2.7, and their worst boats 11.7 in place of 8.8. The pace rose by only 7%, since more retries spoil more symbols.
  Whole runs of 1,000 boats at 0.58 are at the limit already: the worst boats of two fresh fleets lost 10.3 and 11.4 points.
- **The worst link cannot be shielded.** Its spoilers are hosts in range of the relay, and out of range of its feeder. All that Driftnet can do to such a host is to send within its range, and
  [often no boat can do that](961-covering-turns.md#why-so-little) without jamming the relay too.
- **Harm cannot be moved to good effect.** With perfect knowledge of every link, [shares that follow the links](962-a-share-for-each-sender.md) gained 6%.

What does remove both costs is a host that waits for the rests, which is what a gate makes it do.
