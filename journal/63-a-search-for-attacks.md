# A search for attacks, and signed talk

**The problem.** Our attackers were those that we had thought of, and the guard had been fitted to them. One captured boat, sending anything at five frames
a second, should slow the boats that do not depend on it by 30% at most. Nobody had looked for its best attack.

## The search

[`driftnet-lab attack`](../CONTRIBUTING.md#can-one-boat-slow-it) gives a boat 29 lies at nine levels each, five choices of name, five moments in the round, and a place in a drawn fleet.
It follows the true schedule by ear, and can save up a second's frames. *Harm* is the fleet's time, over its time with that boat switched off. Unless a row says otherwise, a fleet
has 60 boats and 9 MB, and a run is stopped at a harm of 3.

**Of the first 100 random attacks, 47 were over the limit.** Nine of the ten winners had not finished when they were stopped. The guard judges names, and names are free:
a new one every few seconds claims every round, or lacks every chunk. One winner told no lie at all, and only repeated a neighbour's beacon under ever new names.

## Options

| | |
|---|---|
| Rules that distrust new names | Not built. An attacker can bring its names in early, or use its neighbours' |
| Signing under an alarm, [as before](42-the-floor-under-noise.md) | Not built. A boat can hear its own name forged, but nobody hears an invented one. We found no sign of those that is rare in peace and that an attacker cannot stay under |
| Stricter rules, with names as they are | Built, and worse. A forger turns each against an honest boat: `edges` went from under 80 s to 758 on twelve boats |
| **Signing always, and then the stricter rules** | Built, as `transfer.tdma.signed_talk`. It is **off by default**, for what it costs in peace |

With one name, the liar still had these. The figures are the worst of six to ten places.

| Lie | Harm | The wrong rule | With signed talk |
|---|---|---|---|
| That its neighbours have claimed the round | over 3 | They were blamed for not sending | The teller is |
| A false schedule, or clock | 2.5; 1.4 | Two beacons were enough, from one boat | Two boats, or one that has sent 64 symbols faster than a liar can afford |
| That a sender is late; that the air is bad far out; that senders must keep apart; that frames are slow; that it is probing | 1.3 to 1.9 | Any boat's word counted, as often as it was said | The same rule |
| That it feeds thousands | 1.7 | It took its neighbours' share of the beacons | A boat that has not been heard to send in eight rounds counts for one |
| That it is a few chunks behind, and gaining | over 3 | Each true gain wiped out what it had wasted | Such a boat, once found wasteful, gets only the rounds that nobody wants |

## Where it stands

| | Default | Signed talk |
|---|---|---|
| Random attacks over the limit, of 100 | 47 | 0, on a fresh seed |
| The best after climbing | over 3 | **1.45**, by false claims and complaints. The next was 1.23 |
| Staying behind, which was tuned on | 1.5 | Medians of 1.06 and 1.12, but **1.8** at worst |
| 200 boats and 45 MB, three fresh places: claims under new names | 1.66 at worst | 1.00 |
| The same: a false schedule | 1.83 | 1.02 |
| The same: staying behind; wrong symbols; that best attack | | 1.12; 1.12; 1.29 |
| Peace: ten kinds of 120 boats, 45 MB, one seed | mean 861 s | mean 884 s, and 6% more at worst |
| Kestrel's fleet with 5% captured, one seed, against 1,578 s for their noise alone | 3,410 s: **2.16 times** | 2,314 s: **1.47 times**, before the last two rules above |

So the 30% is missed by default, and nearly met with signed talk. **The 1.25 for fifty captured boats is missed either way.** Those runs had a 46 MB model, ten staged boats,
and a scratch build that remembered signature checks. `noise_only = true` is their control.

With signed talk on, one test of the simulator fails: a passing boat is noticed too late. Two others failed one change earlier, and so pass narrowly: a schedule at 100 ms of latency, and a late greedy boat.

**What the search cannot find.** A boat that saves up for one burst of 64 symbols is proven for good, and may then tell all the lies about the schedule again. So may two captured boats that lie
side by side. Only a schedule signed by shore would stop those. Hellos and hops to shore are still unsigned, and signed frames can be replayed.

## Attackers that use their whole tenth

With `charge = "airtime"`, boats of `own/captured-channel` never finish. The report now names the `drowned` ones: those with no honest path along which attackers spoil under half of the symbols.
On eight seeds, **all 1,148 boats with such a path finished**, the last in 828 s, with no change to the protocol. Of the 676 without one, 59 did.
Tiny frames hit every symbol whose sender cannot hear them, and the first boat in an attacker's range always has such a sender. Only far shorter symbols could get through.

## What failed

- **Waiting for a second name, with nothing else.** Nobody could join behind a lone relay, and peace took twice as long. Such a boat now says what it lacks, and joins when the relay sends.
  At first only a few in each crowd did, and the one that heard the relay was seldom among them: that fleet took 1,187 s for 843. The searches above ran before all delegates did.
- **A limit on what one listener may weigh.** It stopped the boat that stays behind, and cost up to 7% in peace.

**Wrong guesses.** That jamming the election's steps with five full frames would hurt: it cost 8% at most.
