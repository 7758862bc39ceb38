# Links: who sends what when

The floor for 45 MB is 239 s: 31,337 symbols of 6.1 ms, a fifth of them lost. A central matcher with free, perfect
knowledge took 293 to 307 s. The baseline took 501 s on `kestrel-links`.

Figures marked † come from a throwaway harness that ran this folder's code on the same radio model with a ledger in
place of bytes, about ten times faster than `sim`. It came out up to 5% faster than `sim` on 45 MB, since it leaves out shore's syncs. They are one
seed each unless a range is given, and seeds differ by about 2%, so smaller differences mean nothing.

## Where the baseline's time went

Pull, rarest first, took 97 to 103 s on `bay-links`, against a floor of 48. These guesses all left it at 96 to 105 s:
2 to 8 uploads and 2 to 6 downloads at once; chunks of 24 to 64 symbols (96: 118 s); windows of 8 to 30; patience; a longer
pacing lead; sending in runs; counting chunks just given as extra copies; choosing the poorest, richest or least asked
holder; two downloads from one provider; prefetching in a chunk's tail; a search over fifteen constants together†.
Refusing to repeat a chunk unless nearly idle was much worse (135 to 142 s).

Then we counted each boat's air, five seconds at a time. Shore was 96% busy and the strait boats 90%, but **no boat
received more than about 70% of the time**, with eight frames waiting in the average radio. Two causes:

- A frame needs its sender and its receiver free at once, so a boat with few receivers often waits. With that rule
  switched off, the same code took 86 s†, and 354 s in place of 432 for 45 MB†.
- The rest was the protocol's own. A busy boat was found only by asking it. Boats took whatever slots were free, so a strait
  served the boats behind it as readily as the island beyond, and each island drew three or four copies through it.

Sending the first and last grant of a chunk twice, and ceasing to rank chunks with three copies nearby, gave 93 to 98 s
(`fbdceb0`, the last version of pull).

## Push

Since `92853a2` the provider offers and the receiver answers. The provider knows when its radio has time and what it has
just decoded, and it chooses *whom* to serve: the one it could give most. The receiver knows what is scarce around it, and
chooses *what*. Receipts carry the number of symbols missing, so nothing is sent on spec and under 1% arrives useless†.
Holders never advertise, so a boat that needs nothing is silent.

| Choice | Options, last boat in s† | Kept |
|---|---|---|
| One partner at a time, as the matcher does, or several (40 boats, 45 MB) | one 389; two 316; three 304; six 289; nine 299 | four |
| The same, on the archipelago | three 332; four 326 to 329; five 321 to 329 | four |
| The same, in sparse water (22 hops, 9 MB) | three 129 to 133; four 135 to 142; five 146 to 153 | four |
| Whom to serve (archipelago) | spread over neighbours 394; the neediest of 20, 367; of 5, with slower pacing, 359. Later: of 7, 341; of 4, 329 | of 4 |
| What to offer (bay, 45 MB) | exactly the scarcest 405; blurred 377 | blurred |
| Symbols in a chunk (215 boats, 45 MB) | 24: 327; 36: 323; 56: 321. Archipelago: 33: 326; 46: 329 | 46 |
| Pacing (215 boats, 25 MB) | 1.02 airtimes apart 200; 1.08, 194 | 1.1 |
| Sending ahead for expected losses (215 boats, 30 MB) | yes 230; no 229, and 1% less air | no |
| Order of uploads (the same) | oldest first 239; in turn 230 | in turn |

The one real trade-off is the number of uploads. More keep the radios busier; fewer finish each chunk sooner, which is what
counts over many hops. `92853a2` has three and is the better in sparse water; `678d04b` has four.

## Wrong guesses

- *Copy the matcher: one sender, one receiver.* It is the worst option above. The matcher pairs boats for free; real
  boats lose a round trip or three at each change. With several uploads queued, the radio does the matching itself.
- *A link carries one frame at a time, so receipts must be starved.* Lifting that rule changed nothing (101 s against 100†).
- *Give the needy more of the radio too.* Weighting uploads by need, or by the receiver's word that a chunk is scarce, and
  keeping spare places for scarce chunks, all stayed within the noise on four fleets†. They were never committed.
- *A lone link is the easy case.* The first push took 59 to 63 s for 9 MB between real daemons, against uftp's 48. It had
  one offer open at a time, and it paced itself below the radio's rate although it had no receipts of its own to protect.

## Results

In `sim` at `678d04b`, on five seeds drawn after tuning (1721, 4643, 5687, 8760, 9834). No run broke a promise.

| Scenario | Last boat, s | Target | Copies sent a boat | Busiest link |
|---|---|---|---|---|
| `kestrel-links` | 338, 340, 344, 344, 337 | 360 | 1.36 | 0.42 |
| `open-water-links` | 324, 323, 323, 322, 324 | 360 | 1.36 | 0.28 |

`9488594` then limited what one receiver can hold on to. Seed 8760 of `kestrel-links` took 341 s there.

| Other figures | Baseline | Now |
|---|---|---|
| `bay-links` in `rig` (21 MB and 2 s of CPU a daemon) | 98.0 | 85.7 |
| One hop between real daemons, 9 MB; uftp takes 48.7 and 48.2 | 77.1, 73.1 | 49.7, 49.9 |
| Nine hops in a line, 9 MB† | 128 | 83 to 92, over the tuning |
| `cove`, `straits`, `sparse`, `edge`, `isles`, `anchorage` | 88, 179, 180, 136, 112, 127 | 74, 128, 148, 85, 97, 70 |
| `bay-links`, drifting 20 ranges an hour | 104 | 92 |
| `cove` at 50% loss; 2 s fades; 100 ms; 0.7 and 1.3 of the rate | 235, 93, 126, 144, 78 | 137, 75, 83, 110, 68 |
| `cove` with 100 kB, 1 MB and 300 MB | 6, 18, 2,374 | 5, 15, 2,069 |
| A tenth of `isles` and its three busiest relays killed, worst of three seeds | +16% | +10% |
| One boat at 80% loss: the others | +2% | +1% |
| One boat beside shore that offers and never sends, or asks forever† (`bay`) | | +1 to 4%, +5 to 8% |
| Five such boats, at random† | | +1 to 17%, +5 to 26% |

An earlier `rig` run took 86.0 s but does not count: the machine was overloaded and the lab's radio fell behind. A rollback
signed at the height of a 20 MB transfer reached 1,000 boats in 2.2 s. An island that wants a release which nobody there
holds uses 0.8% of each radio's time, hellos included.

## What is left

Of `kestrel-links`' 340 s, 239 are the floor. Shore spends 7 syncing its chunks, one file each, and the first hop waits
about 2 for the manifest, which then stays ahead of the chunks (10 s for all nine hops). In mid-transfer a boat receives
80 to 85% of the time†, with 3% more going to receipts and offers, so the floor becomes about 290. The remaining 40 are the
hops, at 2 s a chunk.

On a radio 30% faster than it says, `cove` gains only 8%, because a boat that is still receiving paces itself by the nominal
rate once its windows fill. A lone link gains in full. Blame for a chunk that failed its hash fell on its last provider, who
might be innocent, until [senders signed for their symbols](26-wrong-symbols.md).
