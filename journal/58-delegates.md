# Elections in a crowd: delegates

**The problem.** On fleets that we had not tuned on, the main job took 1,064 to 2,508 s, or never finished. Every rule assumed that every neighbour is heard.
`sim --explain` showed why that fails: around one boat in a marina, 361 control frames a second were sent and 39 were heard, and 308 boats claimed one round.

## Options

1. Patch each symptom: sample the beacons, lengthen the timeouts, enlarge the tables. An independent study did, and a crowd of 900 was still half as slow again as one of 100.
2. Give each boat an estimate of the contention, and let it back off. Hidden senders hide the load from the boats that cause it, and every boat still needs a list of 900.
3. **Let only a fixed number take part**, as Span does for routing. The talk, the lists and the work of an election are then the same in any crowd.

We built the third. [docs/transfer.md](../docs/internals/transfer.md#who-takes-part) has its three rules. With 12 MB, on one seed each:

| Seconds | Marina | Outposts | Waterways | Crowd of 100 | Crowd of 900 |
|---|---|---|---|---|---|
| Everyone speaks | 361 | 529 | 310 | 238 | 712 |
| First version, 40 delegates | 245 | 294 | 261 | 232 | 244 |

## Then we drew ten kinds of fleet, and seven missed

That first version looked finished. At 45 MB on new kinds it took up to 1,408 s. Each cause was one wrong rule.

| What we saw | The wrong rule | Now |
|---|---|---|
| Outposts took 495 s where all speaking took 425 | Parents were named by rank, so the one boat that reaches two relays stayed silent | They are named by *reach*: the importance of the boats that they can feed |
| 221 boats missed a change of parameters | A lone relay spoke no more often than any of its 60 neighbours | Quotas of beacons are shared out by importance |
| Then 200 beacons went into a slot for 60 | Those larger parts were added to the quota | The parts add up to the quota, and there are 24 delegates |
| A crowd sent each chunk three times, jamming the relay that feeds it | A silent boat's needs counted for six rounds, and had long been met | They count for two rounds, and a volunteer's for one |
| Several neighbours won one round | A boat compared its new score with others' old bids, so after any news all thought themselves best | It compares the bid that it told |
| Every fleet lost time to the duty cycle (1.218 yardsticks against 1.161 without, on ten) | It counted turns, and shore began in debt | It counts repeated chunks, against a budget for the whole delta |

| 45 MB, 1,000 boats, tuning seed | Marina | Outposts | Waterways | Survey | Convoys | Harbours | Patrols | Island | Anchorage | Crowd |
|---|---|---|---|---|---|---|---|---|---|---|
| With the first two rows | 836 | 1,171 | 1,249 | 885 | 1,052 | 1,408 | 1,040 | 820 | 986 | 1,262 |
| With all six | 765 | 905 | 867 | 809 | 898 | 904 | 1,030 | 744 | 966 | 844 |
| Yardstick | 672 | 827 | 663 | 685 | 813 | 804 | 863 | 601 | 817 | 811 |

[The results](../docs/results.md) are from fleets drawn after this.

## Tried, and no better

Each was one or two seeds on five to ten fleets, where a run varies by about 3%: 16 or 100 delegates; 8 or 10 parents; control slots twice as long; fewer claims in a beacon; weights that
grow faster with the subtree; `lag` from 0.5 to 1.4, `tidiness` from 1 to 3, `least_gain` from 1.2 to 3.5, and margins from 2.5 to 3.6. `lag` went from 0.9 to 1.1 for the storm's sake, where it took the
busiest link from 2.1 copies to 1.7. One seed in ten still takes a second more than the storm's test allows.

**Wrong guesses.** That 40 delegates and four parents would mean about 50 speakers: there were up to 143. That the duty cycle was nearly free. That a round's margin should allow for the
worse loss of a far storm: that was 3 s slower. That the storm, the crowd and the archipelago were enough to tune on, for the second time.
