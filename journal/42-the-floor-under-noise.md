# The floor under noise, and signed talk

**The problem.** Fifty captured boats made `channel` 2.8 times as slow, where twice is allowed, and we had [put 1.85 down to noise](41-noise.md).
So we set out to lose less to noise, while [what the attackers say](43-deceit.md) was worked on apart. Unless a row says otherwise, figures are
seconds to the last boat on the archipelago's worst branch (234 boats, 12 captured, 20 MB; 389 in peace), as geometric means of five to eight draws
of attackers. A mean is good to about 3%, and those draws were used for tuning.

## The control was wrong

To measure noise alone we had made hostile frames unreadable. But a sender makes room for the frames that it hears, and it could not
hear those, so its queue ran into the elections. With frames that are heard and then ignored, noise costs 679 s on the branch, not 723, and 1,399 and
1,421 s on Kestrel's fleet, not 1,544. That is 1.7 times.

## Much of that is the air's

For each draw we worked out what every link yields, from the attackers that its sender hears and those that only its listener does,
and took the best path to each boat. On seven draws, the worst boat's best path yields 0.57 to 0.73 of what it does in peace. Where three hops in a row
are that bad, as across an island, that is 1.4 to 1.75 times. It is an estimate, and no bound. The same sum ruled out half-size symbols, our favourite from last time: they change that yield by -3 to +5%, as the best
links have few hidden attackers, and the headers double.

Every knob agreed.

| Noise only | |
|---|---|
| As it was | 679 |
| Rounds never lengthened for weather; or lengthened sooner and further | 687; 701 |
| Silences twice as long; and 18 steps with twice the echoes | 662; 685 |
| Six other weights of the election, one or a few at a time | 669 to 696 |
| The best length of round, set by hand from the start | 637 |

The last row is what a forecast of the weather could gain: the first 150 s go by on rounds that are too short. With the attackers
live it gave 879 against 903, so we did not build one.

## What the traces showed

| Seen | Change |
|---|---|
| Ten neighbours won one round. A strong claim was withdrawn in the last steps, when every boat's patience had run out | Patience comes back as the steps run out |
| An island kept an old tempo for 37 s. Its strait had missed the news | While a change is due, every roll call tells it |
| Attackers beside the conductor stretched its timings, and so slowed the whole fleet by up to 15% | It takes out the air that it heard them use |
| Timings, which we take to have been altered, gave a frame time a quarter of the true one. That run took 1,727 s | One far below both the median and the nominal is left out |

None of these moves the mean by more than its noise. They take away rare disasters, and cost nothing in peace.

## Signed talk: built, and taken out

An oracle that unmasked every forged name took runs with only the garbling and replaying attackers live from about 800 s to 700. So we built the real thing
(381d042, 330 lines). A boat that hears its own name forged is alarmed, asks its neighbours to sign what they say, and believes nothing else. It costs nothing in peace.

The first form believed any name until it had been seen to sign. It gained nothing: the harm came from names with no known key,
of boats out of range or of none. The second refused those too, after a grace.

| With longer silences, to hold the longer ballots | Signed | Not |
|---|---|---|
| Garbling and replaying only | 802 | 782 |
| Every tactic, grace of 45 s | 887 | 878 |
| Every tactic, grace of 8 s | 852 | 869 |
| Kestrel's fleet, 45 MB, two draws; the unsigned runs had the usual silences | 1,853 and 1,790 | 2,100 and 1,785 |

A signature nearly doubles a ballot, a licence trebles it, and an alarmed boat drops 4% of honest ones, as overtaken or from a key that it lacks. That seems to
cost about what the oracle gained. The last row hints that it cuts off the worst draws, but it is two runs, and twice is 1,650 either way. We would not put a second
kind of signature into every frame's path for a hint. It is where we would start again, with silences that grow only under an alarm. It is also the only
defence that we know of against a forger who takes more care than the lab's.

**Wrong guesses.** That noise was the half to work on. That a central scheduler, written in a hurry, would show what the election loses: it took 560 s in peace, where the election takes 389.

## Where it stands

| Kestrel's fleet, 45 MB, last boat in `sim` | Peace | 5% captured | |
|---|---|---|---|
| `channel`, the two draws above: a scratch build, and a 46 MB model | 826 | 1,785 and 2,100 | 2.2 and 2.5 times |
| `channel`, `captured-kestrel-channel` whole, a fresh seed | | 2,153 | **2.6 times** |
| `links`, `captured-kestrel-links` whole, the same seed | 342 | 350 | 1.0 times |

No promise of safety broke. The busiest link on `channel` carried 2.5 copies. **Twice is still missed on `channel`.**

In peace, ten seeds took 810 to 844 s, except one that took 896. We traced it: no tempo went wrong and no weather was reported. The island behind the
longest path fell behind a chunk at a time, and ended five behind the rest. Elsewhere we have seen a strait settle into four rounds a chunk where three
will do, and suspect the same here.
