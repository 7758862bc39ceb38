# A beat that measures its own radio

**The problem.** On `channel` the baseline took 1,812 s. The floor is about 735 s: a relay hears, sends and keeps quiet,
so a strait costs three copies of 245 s. Throwaway prototypes reached 822 to 879 s by electing a few senders for each round
of one chunk, but they were told the frame time and the latency, and doubled their time on a radio 7% slower.

Unless it says otherwise, a figure is the last boat's seconds in `sim`, on seeds used for tuning. The README has the
figures from fresh seeds.

## Why rounds at all

| Option | `kestrel-channel` | |
|---|---|---|
| Plain pull (`baseline`) | 1,812 | Hidden senders collide. |
| Claims with no shared time | over 1,500, in prototypes | A boat under a burst hears no hidden claim. |
| A fixed backbone, or collision-free schedules | 950 to over 2,000, in prototypes | They spend air protecting boats that need nothing. |
| **Rounds, with an election in common silences** (`b165008`) | **879** | |

We kept the prototypes' election, since three separate attempts had arrived at it, and spent the effort on what they assumed.

## What replaced each assumption

**Frame time.** The radio's queue is invisible, and a sender that paces too fast spills into the silences and deafens the
election. Overdriving the radio measures nothing, since listeners cannot tell drops from loss. So the boat that starts a
beat queues 40 symbols at once, and listeners fit a line to their arrivals: about 0.6% error a batch. These are the first
chunk's own symbols, so the measuring is free. It goes on in later rounds, and settles within 0.1% of the truth.

**Latency.** Thirty pings, taking the least time out and the least time back separately, which converges faster than
the least round trip. It came out at 20.3 to 21.0 ms, against a true 20.4.

**The clock.** Each ballot carries the sender's clock. If one seems to arrive sooner than the latency allows, the hearer's
clock is behind and jumps forward. There is no tree and no leader, drift is absorbed, and two beats merge by the same rule.

**Being late.** A symbol's number is its slot. That costs no header, stops two rounds from repeating a symbol, and lets any
listener tell a sender that it is falling behind. A late sender skips slots; it never catches up.

**Carrier sense.** With `sense = 1.5`, 42% of the senders that we elected deferred to a sender that they could not hear.

| | `sense = 1.5`, 45 MB: archipelago | `isles` |
|---|---|---|
| Skip slots when late, and nothing else (`b165008`) | 1,893 | |
| The weaker of the two stops | | 1,157, 1,186 |
| And a fixed limit on shared neighbours (0.1 to 0.25) | 1,125, 1,166 | 1,115 to 1,135 |
| **And that limit learnt from being slowed** | **1,137** | **1,057, 1,130** |

A fixed limit is as good here, but would bind on radios that do not need it. Shared neighbours are a poor ruler: the best
of six ways to count them still misjudged 15% of pairs, so we took the simplest (18%).

Two senders with no neighbour in common cannot know of each other at all, and that is what a `sense` near 2 brings. We had
them toss a coin to stop, which too often stopped both: at `sense = 2`, `cove` took 264 to 281 s with the coin and 255 to 265
sharing the round. A central scheduler with perfect knowledge takes 169, so the step from 198 s at 1.8 is ours, not the radio's.

**The length of a round.** Our first guess was to cover the spread of deliveries, as one covers chance. With fades that
made rounds far too long; with no allowance, thin straits waited a cycle at every other hop.

| Allowance for uneven loss | `rough-channel` | `straits`, 200 ms fades, 9 MB (baseline 391) |
|---|---|---|
| none | 1,103, 1,110 | 366 to 405 |
| **about one deviation** (1.2 was chosen) | **1,051** | **328 to 348** |
| about two | 1,138 | 304 to 350 |
| about 2.6, as first built | 1,195, 1,206 | |

(The `rough-channel` rows with an allowance are from before blends.) With no loss at all the margin fell to five frames,
less than a decode takes, and `straits` needed 243 to 268 s; a floor of a dozen frames gave 172 to 181.

## What went wrong

- **A sounding in a storm.** We pinged at the moment of publishing, while the manifest's pieces filled the air. On one seed
  in six the "jitter" came out at 280 ms, and `isles` took 323 s for 219. Pings now wait until most of the first chunk
  is out, and the beat keeps measuring how long ballots take.
- **A collapse that fed itself.** One run among some hundreds, with a weighting that we later dropped, took 497 s for 210. Boats that the beat had rightly left
  waiting began to pull, their bursts ran through the silences, nobody heard a bid, so everybody claimed, and thirty
  senders in one cell jammed the next election too. Forcing boats to pull after three rounds made it happen on every seed,
  and no run finished. Now pulls keep the silences, about one boat in a neighbourhood pulls at a time, and a boat that
  heard almost no roll call almost never claims. The same forcing then gave 199 to 231 s. We had believed that "pull
  stays underneath" could only help.
- **A deaf boat outweighed everyone**, since weight grows with lag: 80% loss on one boat slowed the rest by 11%. Its lag is
  now capped. Giving it no weight at all would stall a line behind a poor relay.
- **A release that waited behind another's beat** stalled for up to 80 s on a line of three, in about one run of five. Its
  adverts had been withheld while their interval grew to 8 s, and then the boat behind, which lacked the same, kept
  suppressing them. Adverts now start afresh when a beat ends, and are not suppressed among few neighbours: 12 s at worst
  on the same 60 seeds.
- **Small deltas were left to pull**, as too short for a beat. They are not: 300 kB on `cove` took 15 to 20 s pulled and
  12 s in rounds.

## Records under load

A frame from a hidden sender never gets through a burst, so hellos ride on ballots, and each round has a pause every
1.5 s. A boat that hears a rollback stops sending symbols for 3 s and repeats it in the pauses. In `rollback-under-load` the
last of 1,000 boats heard after 2.6 s, against the baseline's 15.8.
