# Where a captured boat costs time

**The problem.** The [worst attack that we had found](124-a-fleet-that-turns-wary.md) made a release take 3.1 times as long, and the target is 2. At 6c45c0b3 the same searches gave 2.90, 2.22 and 1.83 among 200 boats, and at most 1.82 among 60. So the excess is in crowds.

## The two worst runs

In both, the alarm came only after 50 to 70 s of a release that takes about 90 s in peace.

- **2.90, in an anchorage.** The liar's pleas made ever more boats step in as bridges, until 120 of 150 were speaking. Their signed beacons overflowed the slots, and the one boat that led onward went unheard for 26 rounds in a row.
  With no bridges for pleas, three other seeds took 142 to 146 s, against 149 to 189. In another trace that boat was heard but not believed for over 20 s, since nobody had its licence.
- **2.22, in a marina.** The liar renewed the schedule with a false latency before the alarm, and the fleet stayed slow long after it. Wary from the start, three other seeds took 102 to 109 s, against 149 to 219.

## Ways to be quicker after the alarm

[The patch](199-after-the-alarm.patch) has each, and the script. Five of the worst schemes were played in five kinds of fleet, with 160 boats and 4 MB, on three fresh sets of seeds. Times are in seconds.

| Change, alone | Geometric mean of 75 | Worst of each 25 |
|---|--:|--:|
| None | 137.5 | 236; 189; 214 |
| At the alarm, forget what was learnt of each neighbour | 135.7 | 236; 184; 194 |
| Only the provider that a plea names becomes a bridge | 136.6 | 200; 189; 221 |
| Licences go unasked and by lot, often at first | 133.5 | 204; 172; 162 |
| A wary coordinator announces long steps | 135.4 | 206; 213; 174 |
| A new name needs a proof to count as a neighbour | 136.0 | 231; 198; 173 |
| All but the long steps, and a renewal at the alarm | 133.0 | 293; 151; 170 |
| Wary from the start, with providers as bridges | **100.2** | 128; 166; 122 |

**Our guess was wrong.** We had expected the time to be lost after the alarm, but nothing done there gains over 3%. Most of it is lost before the alarm, while names are free. An alarm that goes by harm must first let the harm happen,
and it cannot be made more eager, since bad air sets it off already.

So the cause is that talk is unsigned in peace. Signing always removes it, and costs every release about 5%, which is why it is left to `signed_talk`. An idea that we did not try is to exchange licences while the air is idle,
and to heed only licensed names in peace. A liar would then have to use a neighbour's name, which raises the alarm at once. It would cost restarted boats some rounds.

## Under a cap

`attack --no-climb --places 6 --delta 4MB --stop-at 10 --seed 9107 --boats 40 --tries 60 --set radio.share=0.5` found 1.77, 1.70 and 1.61 at worst. That is a small search, with no crowd, and it measures only time.

**The target of 2 is still missed in crowds.** Licences by lot would also delete a message and its ration, but their gain is too near the noise to pay for a change to the wire.
