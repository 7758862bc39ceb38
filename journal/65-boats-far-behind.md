# 65. Boats far behind

**The problem.** Three seeds of the outside check had failed for long. In each, a boat's detector refuses the newest model and an older one comes too slowly: under a cap
(`capped` 304), or among captured boats (`captured` 428 and 474). After the reshaping 304 was worse than before, with 50 breaches where two boats had been behind.

`sim` could not refuse a release on only some boats, so it now has `refused_by`. We drew stories like the check's: 30 boats in ten columns, some 18 releases in 150 s, and one
refusal in five. Every boat's wants and routes were then printed as they changed.

## Under a cap

Two rules were wrong.

A boat whose deltas were gone fetched the *newest* model. Nothing older can be built from that, so each refusal cost another model from shore, and another 500 s. Yet every boat
fetches the kept deltas anyway, so the *oldest* model that they lead on from costs no more air, and serves every boat whatever it refuses.

And the schedule for a delta of a few chunks lasted 870 s, since it ends only when the last boat has that delta. Pulls beside it get a tenth of the air. [31](31-the-cap.md#whole-models-under-a-cap)
had a rule against that for the cap's sake, and [59](59-rests.md) took it out when the cap no longer needed it. No test had noticed what else it did.

| Seconds to settle, 24 stories | Mean | Worst | Over 900 |
|---|---|---|---|
| Before | 933 | 1,581 | 14 |
| The oldest model | 623 | 1,069 | 3 |
| Small deltas pulled | 658 | 1,581 | 8 |
| **Both** | **401** | **770** | **0** |
| Both, but the newest model if a neighbour has it | 583 | 1,217 | 7 |
| 30 fresh stories, before | 915 | 1,818 | 18 |
| 30 fresh stories, final code | 406 | 722 | 0 |

The fifth row was meant to spare a wiped boat among neighbours that are up to date. Most likely each column then copied the one before, and the old fault came back. So nearness still comes first, and age
breaks the tie. **The price** is that such a boat takes its neighbours' oldest fallback, and needs two deltas more before it runs anything new. We did not measure that at full size.

## Among captured boats

A liar that said it had the model cost three minutes. That was paid again by each of its neighbours to which the asker turned, and again for each model. But a neighbour that really has a
model sends a block in seconds. It now has 40 s, doubled each time, and is then avoided for all models. One that must first build the model says so, and has its three minutes.

Of 60 stories, the mean went from 77 s to 36, the worst from 808 to 367, and two over 480 to none. We had traced those two. **A liar that says it is building or fetching gains as much as before.**

Our first form failed two kept scenarios. It gave a builder five minutes. It also showed an older fault: a boat that wavered between two models began its wait afresh each time, and so never gave up. Under 24 seeds
311347 now takes 547 s on average, where it took 544, but its worst went from 1,062 s to 1,657.

## Every run on real daemons

The machine was heavily loaded, and that slows the operator. A run with few releases proves little.

| Code | Work | Releases | Seconds after healing |
|---|---|---|---|
| Before | capped 304 | 19 | **Failed** at 900, and [needless stops](48-an-unkind-detector.md#what-was-left) |
| | captured 428 | 10 | 45. **Failed** for needless stops |
| | captured 474 | 14 | **Failed** at 480, and needless stops |
| The oldest model, and less patience | capped 304; captured 474 | 11; 14 | 271; 108 |
| And small deltas pulled | capped 304; captured 428 | 19; 10 | 826; 45 |
| And waits that add up | capped 304, twice | 18, 19 | 898, 851 |
| | captured 428; 474 | 15; 17 | 119; 127 |
| | forgetting 430 | 51 | **Failed:** a relay still kept the manifest of a model that it had begun for others, and that the fleet had forgotten |
| | by hand 331 | 14 | 23. **Failed** twice, and both look like races in the check |
| A builder names itself | capped 304; captured 428; 474 | 14; 12; 17 | 237; 90; 117 |
| Forgotten models are not kept | forgetting 430 | 53 | 47 |

In 331, a look at `current` began just before the check corrupted that model, and read it just after. And shore logged an audit entry 0.26 s after the last status was taken. Neither check has been changed.

**304 has next to nothing to spare.** With all its releases, every boat needs over 5 MB, and pull brings them to the tenth column at under 7 kB/s, where [the floor](31-the-cap.md#whole-models-under-a-cap) is about 35. It will sometimes
fail until pull under a cap is quicker. The search also grew a little, where we had hoped to make it simpler.
