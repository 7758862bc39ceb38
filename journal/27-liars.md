# Liars

The lab's attackers run the shipped protocol over a disk that lies, so they stay plausible as it changes. Each trick is
charged as a full frame. A tenth of the air in tiny frames would spoil nearly every symbol for a hidden listener, and that is jamming.

Seconds to the last boat, on bay (100 boats, 9 MB) with three attackers of one kind. One seed; "never" is 15 minutes.
The last row was measured before two later changes to the beat.

| | peace | pollute | forge | replay | lie | greedy | garbage | slander |
|---|---|---|---|---|---|---|---|---|
| `links`, before | 87 | 274 | 88 | 90 | 87 | 89 | 89 | 88 |
| `links`, after | 87 | 90 | | | | | | |
| `channel`, before | 197 | never | never | 307 | 411 | never | never | 244 |
| `channel`, after | 194 | 329 | 229 | 248 | 220 | 252 | 276 | |

Slander does nothing to a transfer but take air, so 244 is about the least that three attackers can cost.

## What did the harm

On a channel, the danger is in what one small frame makes *every listener* do.

- **Forge.** One inventory set each neighbour asking for 16 records, nine times each, and one strange digest kept
  Trickle at its fastest. Both are now rationed by boat and not by name, since names are free.
- **Greedy.** Every ask drew a whole chunk. Rationing asks left 754 s, because the election went on serving a boat that
  seemed to gain a chunk and then lost it. Counting only gains below its best so far brought 252.
- **Garbage and replay.** One altered ballot could move the clock or the tempo of the whole fleet. Now a beat needs two
  ballots that agree, the clock has a speed limit, and only a steady burst can make a sender stop. The conductor's
  signature would be stronger, but it would cost 160 bytes in peace, and a captured boat can be the conductor.
- **Lie.** A winner that sends nothing loses its say. At first the boat that had *given way* to it was blamed instead.

Needing two ballots had a cost that a trace showed: the conductor changed tempo and for 30 s nobody followed. It now repeats its news.

In peace, five seeds before and after: cove 188 and 187 s, isles 219 and 220, cove on `links` the same to the second.
Straits, 16 hops and one or two boats wide, went from 224 to 236. Switching the defences off one by one, 4 s of that is the second ballot.

## With 5% captured, shared among the tactics

These are the first figures. [41](41-noise.md) has what was done about them.

| Fleet | Peace | Captured |
|---|---|---|
| isles, `links`, three seeds | 95 | 96, 132, 110 |
| isles, `channel`, three seeds | 219 | 445, 628, 517 |
| Kestrel, 1,000 boats and 45 MB, `links`, one seed | 337 to 344 | 354 |
| Kestrel, `channel` | about 865 | not known: the run was stopped unfinished, after 45 minutes of CPU |

No promise broke in any run, and no good release was recalled.

**Isles on `channel` misses the aim of twice the peaceful time.** Its islands hang on straits of seven boats. Three or four
attackers in range of one take a third of its air, so each round falls short and each chunk needs two. Senders also took them for a
rival turn and learnt to keep far apart. Raising that threshold gave the figures above, from 718, 626 and 505.

## Reports: a first try

A captured boat takes reports and drops them. On isles with 5% captured, five canaries of 16 had less than an even
chance for each report, and two of those had none, since every nearer neighbour on their way was captured. Shore then waits and
says for whom, which is safe, but the rollout needs `promote`. A bad release was still recalled on both radios, with every attacker flattering it.

Canaries now repeat their report every minute. With that, one good rollout on `links` reached 100% at 764 s; the one on
`channel` was still at 3% after 16 minutes (`slandered-*.toml`). Cutting off a neighbour that hands over one boat's
reports too often was tried and removed: it was better in one run and worse in the other, and it can cut off an honest relay. [Musters and shouts](34-musters-and-shouts.md)
solved it.
