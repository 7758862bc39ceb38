# One proof, and a fleet that turns wary

**The problem.** With the defaults, one captured boat had made a release take 17 times as long. Signed talk stops most of that, but [was off](68-signed-talk-again.md) because it slows every release by about 5%.
Senders also proved themselves in three ways, each with its own message and checks: one for signed talk, one for pleas and route adverts, and one for vouchers.

## One proof

One `Proof` now covers all of a frame's messages that can be signed. A voucher is a plain list of fingerprints that needs one. Two messages, one signed kind and one table of keys went.
That saved only about 30 lines in `node` and `release`, once wariness was added. The check of the pace then added about 90 to `transfer`, with its tests, so the whole is slightly larger.

## When to sign

[An earlier entry](63-a-search-for-attacks.md) rejected signing under an alarm, since no sign of invented names is both rare in peace and impossible to avoid. That is true of names, but not of the harm.
A boat knows from its own verified chunks how fast the release is coming, and a liar that stays under that threshold has done bounded harm.

| Trigger | Worst of 60 random attacks on 60 boats and 4 MB |
|---|--:|
| None | Unfinished at 4 times |
| A holder makes the floor's offer to a starving boat | 2.87 |
| **That, a frame in the boat's own name, or chunks at under two thirds of the usual pace** | 1.81, of 100 |
| Always wary | 1.20 |

The floor alone was too slow. It excuses a boat while other streams are on the air, and the liar had asked for those, so one alarm came after 219 s.
The pace check counts only time in a schedule, so a boat that was merely cut off raises nothing.

Two other triggers were not built. Distrusting numbers beyond the roster would catch the lab's aliases, but a real attacker would use the numbers of distant boats. Asking every new name for its licence would cost air whenever boats move or restart.

## What a false alarm costs

The check stayed quiet on three narrow fleets of 300 at 20% loss, and with a tenth of the boats rebooting each minute. It fired on very bad air: narrow fleets that took 1,267 s in long fades and 1,582 s with interference then took 1,524 and 1,663.
So we took wariness apart, on ten fleets of 80 boats with 15 MB, in fades of five seconds:

| | Mean seconds |
|---|--:|
| Never wary; wary by the triggers, which did not fire | 364; 364 |
| Always wary, with all the rules of signed talk | 415 |
| Without the rule for boats that pass nothing on | 415 |
| Believing every echo | 399 |
| A chunk that a listener gains excuses two wasted ones, and not 1.25 | 399 |
| **It excuses three, as in peace** | 376 |

We had blamed the signatures' bytes, but the cost was a rule that took faded boats for greedy ones. A fleet that turns wary keeps the mild rule. A boat that pretends to lag then costs up to 47%, and not 22%. `signed_talk = true` keeps the strict one.

## Results

These are `attack --no-climb --places 10 --delta 4MB --stop-at 20`, before the retuning of the election. Nothing was tuned on these seeds. Seed 315 is the one that once gave 17, which the program had since brought to 11.3.

| Seed, boats, attacks | Worst three before | After |
|---|--:|--:|
| 315, 200, 40 | 11.3; 8.4; 3.2 | 3.1; 2.1; 1.9 |
| 311, 40, 150 | 5.2; 3.9; 3.7 | 2.2; 2.0; 1.9 |
| 7103, 60, 200 | 6.6; 4.9; 3.4 | 2.3; 2.1; 2.0 |
| 9001, 60, 150 in 20 places, and then climbing | | 2.3; 2.2; 2.0 |

**The target of 2 is missed.** A liar that holds a 4 MB release just above the threshold, and then stalls it, should cost about 1.9 by our reckoning. A false schedule also outlives the alarm by up to a lease, and hellos under invented names
still make a crowd seem larger. We did not trace the attack that did 3.1. A tighter threshold would fire on more honest fleets. Capped fleets, two liars and releases of 45 MB were not searched again.

## Proofs overflowed the slots

`a_greedy_boat_gains_nothing_by_coming_late` failed later, and the regression was real: twelve seeds took 159 s on average and 252 at worst, against 136 and 141 at f5e42a60. Flatter weights had slowed that island in peace, from 124 s to 134, and steeper ones for short deltas brought it back to 127.
The long tail remained. Each slow run that we traced had turned wary near its end. We first blamed the ration of licences, but the crowd was hearing few frames or none from the relay beyond it, for up to a minute.
`signed_slots` lengthens the slots only where `signed_talk` is set. A fleet that turned wary added 73 bytes to each beacon and kept its short slots, so the crowd filled them and drowned a boat that was hidden from most of it. Such a fleet now sends fewer beacons.

The table has mean seconds for 6 MB. In the last four columns there is no liar, and an alarm was forced after a quarter of the release. The last three fleets have 120 boats. We chose the factor on these seeds.

| | Late greedy boat, 24 seeds | That island, 12 | Outposts, 6 | Convoys, 6 | Harbours, 6 |
|---|--:|--:|--:|--:|--:|
| No alarm | | 128 | 137 | 154 | 133 |
| As many beacons as in peace | 157 | 142 | 191 | 208 | 146 |
| 1.4 times fewer | 144 | 130 | 182 | 175 | 154 |
| **1.8 times fewer** | 142 | 133 | 155 | 180 | 159 |
| 1.8 times fewer, in the first step only | 147 | | | | |
| No lists of neighbours in delegates' beacons | 157 | | | | |
| The coordinator announces long steps | 152 | | | | |

On twelve fresh seeds (101 to 112) the late greedy boat took 145 s without the change and 141 with it, against 136 at f5e42a60. The harbours got worse, and we did not find out why. A fleet that is not wary is unchanged. The search for attacks above was not repeated.

## What failed

- **Believing `Wary` only with a proof.** Boats in peace hold no neighbour's licence, so the alarm took up to 110 s to cross three hops. Any captured boat could sign it anyway.
- **A lone relay stayed out for 140 s,** in the test of a liar that poses as a bridge. Its lot began anew whenever its count of delegates rose, and that count flaps as beacons are lost. It now begins anew only above the highest count so far. The 24 seeds then took 501 s at worst, where 560 are allowed.
