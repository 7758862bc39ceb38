# Fifty captured boats on one channel

**The problem.** With 5% captured, `channel` took 2.0 to 2.9 times as long on `isles`, and Kestrel's fleet was never seen to finish.
The aim is twice. We got `isles` there and Kestrel's fleet to the finish, but **not within twice**: the figures are at the end.
This was the first attempt, and [the second](42-the-floor-under-noise.md) found its figure for noise too high.

## What is the air's, and what is ours

We ran the attackers with their frames made meaningless, and then with one kind of message at a time let through. Each sends
16 frames a second. One that the sender cannot hear spoils a symbol or two with each, which is 11 to 20% of a burst, and an
island of 135 boats draws about seven of them. So noise alone, which no check of ours can refuse, took Kestrel's fleet from about
850 s to 1,866. Most of that was [our rounds falling short](40-bad-weather.md). The rest of the harm was spread thinly over
everything, and no one defence showed above the noise of four seeds. Traces of single rounds found more than the sweeps did.

| Seen in a trace | Change |
|---|---|
| A sender's queue ran into the roll call, and 8 ballots of 109 were heard | It leaves a slot empty for each slot of air that it hears others take |
| A strait's boat had 86 neighbours, for a true 21. A replay carries names out of their range | A name must keep sending ballots that are in time |
| Honest boats carried a slanderer's reports to shore, 30 frames a second, through the elections | A neighbourhood relays only a trickle while a release moves, and only in the pauses |
| A forger kept a hundred boats listing their records | A strange digest stirs about eight of those who hear it |
| A chunk failed its hash for every two to eight that were gained | Two symbols in one place raise the alarm before any chunk is lost. A signer whose removal lets the chunk decode is certainly guilty, and is out for an hour |
| Each of a hundred senders had to learn for itself that a boat was greedy | Everyone counts what it hears sent, and a boat that stands still while we gain six loses its priority |
| A liar's claims were believed by whichever neighbour had most lately forgiven it | It has no say until it is heard sending |
| One altered figure moved the clock, or a boat's importance | Three leads must agree; the middle of three figures counts |

`isles`, 9 MB, four seeds, as these went in: 544 to 623 s on three at first, then a geometric mean of 518, 440, 427 and 391.

## What failed

- **Muting a winner that we did not hear** cost 12% in peace. A boat between two senders hears neither, and blamed both. Now
  the witnesses are the neighbours in range of that sender alone.
- **Passing over a greedy boat for good** stalled a small fleet for 30 s: a polluter spoils honest boats' chunks, and then they
  look just as greedy. It is now passed over for a time that grows.
- **Asking for more proof before blaming a rival sender** for a backlog cost up to 9% at `sense = 1.5`, and gained nothing under attack.
- **Weighing each link by how well it did last time** changed nothing.
- **One voucher at the start of a turn** met the polluter's first frame in sixteen rounds running, so a top-up of twelve symbols never arrived.

## Not built

- **Signed ballots.** Their gain is bounded by making the two tactics that alter frames harmless: 518 s to 405 on `isles`, and
  7.7 chunks to 10.6 by 700 s on the branch. The checks above got about as much (391 s, 11 chunks) without making each ballot 45% longer.
  Signatures would also stop a liar who takes more care than the lab's, and these checks do not.
- **Half-size symbols** under attack. On paper they halve what a small hidden frame spoils, for about 15% with four hidden attackers.

## Where it stands

| Last boat, s, in `sim` | Peace | 5% captured | |
|---|---|---|---|
| `isles`, `channel`, 9 MB, three fresh seeds | 207, 204, 201 | 312, 336, 364 | 1.5 to 1.8 times |
| `isles`, `links`, the same seeds | 97, 97, 96 | 113, 103, 95 | up to 1.2 times |
| Kestrel's fleet, `channel`, 45 MB, two draws of attackers | about 835 | 2,309, 2,296 | **2.8 times** |
| The first of those draws, with every hostile frame made meaningless | | 1,544 | 1.85 times |

Kestrel's runs had a 60 MB model and two staged boats, to save time, and a scratch build that remembered signature checks. The first draw is from
a little before the last change to the weather. `scenarios/own/captured-kestrel-channel.toml` is the whole thing, and takes over half an hour of CPU.
The busiest link carried 2.2 and 2.4 copies. No promise of safety broke.

So attackers that each take their full tenth of the air leave a defence only 8% to spend, on a fleet whose worst island sets the time.
Twice may still be within reach, but it needs less to be lost to noise as well: shorter symbols, or senders chosen for having the attackers in range.
