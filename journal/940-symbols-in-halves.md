# 940. Symbols in halves

Beside 10% of `even` traffic the main job took 3,230 s, and links carried over two copies. A symbol holds the air for 6.25 ms, and
one try of a host that its sender cannot hear spoils all of it. An emulation had suggested that symbols of half the length would gain 13%.

## The design

The code works column by column, so half of a symbol's columns are a symbol of a narrower code over the same chunk. A sender
cuts each symbol in two as it hands it to the radio, and a listener needs K of each half. No manifest, schedule, plan or beacon changes.

| Question | Chosen | Not chosen |
|---|---|---|
| Where to cut | 718 bytes each: eleven lanes of 64 bytes, and half of the short last lane. | A plain cut at 704 needs no copy. But the daemon finds its own frames in the interface's counters by their one length, and spells would have two airtimes. |
| The header | That of a symbol, with two new kinds of body. A half has 32 bytes beside its data, and 28 of IP and UDP. | A stream's number of two bytes would save 0.2% of the air, and would need a second way to tell streams apart. The tag stays whole. |
| What the strategy hears | One symbol for every two halves from a sender. Every ratio and count stays right with no change. | Hearing only first halves is as simple, but a liar could then pass for a steady sender on half the air. |
| Wrong symbols | A sender that is asked for vouchers sends whole symbols, and a verifying boat takes no half. The tracing is as it was. | Vouchers for halves would take twice the air. A polluter now costs its neighbours the gain of halves, and no more. |
| Older boats | A station says in its word on other traffic that it takes halves. One neighbour that has not said so for 15 s gets whole symbols sent. The floor never sends halves. | A rule for the whole fleet would lose the gain to one old boat. |
| The period | It follows from the load alone, so senders beside an old boat still rest with all the others. | |

A symbol's halves go in an order that follows the parity of the ones in its number. With a fixed order, one half would always open the spell.

## Spells

Small runs have 150 boats and 15 MB. Each figure is the mean of convoys, patrols, survey and harbours, with seed 94001, run once each, and such
runs vary by 5% or more. A cell has the seconds, the points of control's loss in the worst minute, those at the worst boat, and the busiest link's copies.

| A spell | `even` 10% | `even` 5% |
|---|---|---|
| Two whole symbols, as before | 1,143; 1.6; 5.9; 2.31 | 667; 1.7; 6.8; 1.86 |
| Two halves, at the same share | 1,059; 1.8; 6.0; 2.19 | 657; 2.1; 8.0; 1.85 |
| Three halves, at the same share | 1,046; 1.6; 5.9; 2.24 | 661; 1.8; 6.9; 1.85 |
| **Four halves, at the same share** | **991; 1.7; 6.2; 2.16** | 671; 1.7; 6.5; 1.86 |
| Four halves in the old period, which is 8% more air | 946; 2.2; 7.4; 2.23 | 626; 2.3; 8.9; 1.87 |

We expected three halves to be best, since a shorter spell outlasts fewer of a message's tries. It was no better. So a symbol's halves go together, and
the transfer knows only that a symbol takes longer. [The first version](940-odd-spells.patch), which applies to e2039a34, counted spells in frames.
The last row is quicker only because it takes more air, and the worst boat has no room for that at full size.

Much of the mean gain is in one fleet. Patrols went from 1,418 to 1,012 s, and the other three gained 4, 4 and 10%.

## Where halves pay

These are means of convoys, patrols and survey, with halves forced on. The load is the heaviest that any station tells of, in convoys.

| Traffic | Load | Whole | Halves |
|---|--:|---|---|
| `relayed` 10% | | 1,112; 1.9; 3.7; 1.68 | 1,169; 1.8; 3.7; 1.73 |
| `local` 10% | 10% | 728; 1.1; 6.2; 1.81 | 763; 1.2; 6.3; 1.87 |
| `even` 7% | 10% | 952; 1.3; 4.3; 2.00 | 835; 1.4; 6.0; 1.96 |
| `even` 10% | 14% | 1,136; 1.8; 6.3; 2.29 | 974; 1.9; 6.7; 2.16 |
| `even` 20% | | 1,751; **4.5; 15.8**; 3.04 | 1,586; **4.3; 14.4**; 2.74 |

At 7%, two fleets tied and patrols made all the difference. Uneven traffic loses 5%, since halves then slow the whole fleet for the sake of one place.
So halves begin at a load of 12%, and never beside relayed traffic. The rule is a formula, so that it carries over to other rates and lengths: hidden hosts
take half of the load, their frames come at random, and halves must gain 6% on that reckoning. It gives 8% at 500 kbps, and no load at 11 Mbps or beside full frames.
Only 2 Mbps and frames of 200 bytes were used to fit it. These two checks came later, at `even` 10% on convoys, survey and harbours:

| Radio | Whole | Halves |
|---|---|---|
| 500 kbps, and 8 MB | 2,217; 2.7; 6.8; 2.23 | 1,998; 2.5; 7.8; 2.14 |
| Physical air with sense 1.3 | 1,029; 2.4; **17.6**; 1.98 | 1,011; 3.0; **19.0**; 1.97 |

On physical air halves gain next to nothing, probably because a weak hidden frame spoils no symbol there, and a wider sense leaves fewer hosts hidden.
Control's limits were missed on that air with or without halves, since these runs had no remedy for senders that defer to each other.

We also let [each sender choose](940-each-sender-chooses.patch), in a patch for 316a2ae5, by the load in its own range, within the old period. It left out one symbol in 13 to keep the share.
That took 1,052 s at `even` 10%, against 990 for the fleet's choice, and 749 at `local` 10%, against 728 with no halves. Without leaving any out it took 1,161 and 736.

Thirds were not built. They cost 16% more air. By the same reckoning they tie with halves at 10%, and gain 5% on them at 20%, where control's limits are missed anyway.

## At full size

Each run has 45 MB and 1,000 boats beside `even` 10%, and no other change. The fleets have seed 94002, and each cell is one run. Convoys ran the first version, with four halves.

| Fleet | Whole | Halves |
|---|---|---|
| convoys | 2,741; 0.9; 6.5; **2.22** | 2,559; 0.9; 8.7; **2.02** |
| patrols | 2,994; 1.6; 9.0; **2.26** | 2,875; 1.7; 8.6; **2.12** |

That is 7 and 4%, where the emulation had 13, and **halves alone keep neither 2,500 s nor two copies**. We did not measure why the emulation did better. It also halved the beacons,
and it had one code of twice the length. Here a listener waits for the unluckier half, which by reckoning costs 1.3% more symbols.

## Costs

- Decoding a chunk of 1.09 MB took 25.1 ms from halves, and 24.7 from whole symbols. Meanwhile it holds about 1 MB more.
- A station handles twice the frames, and so does the simulator.
- Histories on a silent channel, and beside 4%, are the same to the byte as before.
- A boat on 0.4.0 among real daemons that sent halves took a model, a rollback and then the new program, in 613 s. `verify/upgrade/halves.py` repeats that.
