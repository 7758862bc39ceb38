# 962. A share for each sender

Beside other traffic, rounds are long enough for the worst link, and every other sender sends more than its listeners need. Those could rest more, and the harm that they save could be spent on a
higher share for the worst link. **That made no delivery quicker, and was not kept.** [The patch](962-a-share-for-each-sender.patch) has the code.

All senders keep one period, since spells that drift apart leave no common rest. The period suits the highest share, and a sender with better links leaves out a symbol now and then.

## With perfect knowledge

These are means of [five replays](960-three-sets-of-senders.md#the-replay), in which each sender knew its links exactly.

| Shares | Pace | Points in the worst minute | Worst boat |
|---|--:|--:|--:|
| 0.58 for all | 0.329 | 2.7 | 8.8 |
| 0.64 for all | 0.352 | 3.8 | 11.7 |
| From 0.52 to 0.64 | 0.348 | 2.5 | 8.0 |
| From 0.52 to 0.68 | 0.366 | 3.0 | 9.8 |

So about 6% is to be had at the same harm.

## In the simulator

Each sender chose its share from the figures of its own links, and from the ratio that the rounds are planned for. These are means of twelve runs: the six small fleets of
[the last entry](961-covering-turns.md#in-the-simulator), with seeds 5 and 6.

| Shares | Aimed above the plan by | Seconds | Points, and the most | Worst boat | Copies, and the most |
|---|--:|--:|--:|--:|--:|
| 0.58 for all | | 756 | 2.1, 3.2 | 6.7 | 2.00, 2.17 |
| From 0.52 to 0.64 | 3% | 757 | 2.7, 4.6 | 7.9 | 1.84, 2.12 |
| From 0.5 to 0.6 | 8% | 747 | 2.2, 3.6 | 7.0 | 1.90, 2.20 |
| From 0.48 to 0.58 | 12% | 754 | 2.0, 3.3 | 6.4 | 1.92, 2.17 |

At 10%, on six runs with seed 7, shares from 0.41 to 0.5 took 1,149 s for 1,104. They lost 1.9 points for 2.2, and carried 2.31 copies for 2.34.

We did not trace why the 6% was lost. Our guess is that the surplus is not wasted: boats that do not speak, and relays in an unlucky round, live on it. That was also the guess when
[senders sent only what each listener needs](631-rounds-for-the-worst-link.md#what-failed). A sender whose links are not in steady use has no figure either, and got 0.58.

The last row saves 4% of the copies at no cost, but the fleets that carry most save none. And any share above 0.58 would rest on a listener's unsigned word that it hears badly, which a captured
boat could give to every sender around it.
