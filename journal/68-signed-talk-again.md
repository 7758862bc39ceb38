# Signed talk, again

**The problem.** By default one captured boat could stop a release. [Signed talk](63-a-search-for-attacks.md) cured most of that, but was off: it cost 3% in peace, and
failed a test. Two modes also meant two sets of rules. So we made it the only mode, and [then took that back](#why-it-is-off-after-all). The figures before that section are from before the changes to the cap and to the election that were made beside it.

## Keys

| Option | |
|---|---|
| A licence with every fourth greeting, as it was | A passing boat was noticed too late. In a crowd, one that had restarted would wait two minutes for each key |
| Hash chains for the later steps | Not built. They prove a name and not what was said, so a liar could rewrite a beacon for the fifth of the listeners that lost it |
| **Sign every message, and ask for a licence that is lacking** | Chosen. Nothing is believed unsigned, and nothing is repeated in peace |

A frame's signature and licence are checked once, however many simulated boats hear it. A real boat checks each signed frame that it hears: by our count some 20 to 40 a second in any crowd, at 41 µs each.

Gone are the switches `signed_talk`, `confirm_schedules` and `limit_clock_slew`, pulling when starved, and five rules against altered or misattributed words. The two-boat rule and the
limit on slew stay, since attacks that the tests keep depend on them. The transfer did not shrink: it went from 4,770 lines to about 4,780.

## Peace

Twenty drawn fleets of 100 boats with 20 MB, against the unsigned program. Each figure is good to about 0.6 points, and the rows are from different builds.

| | Slower by |
|---|---|
| Signed, in the slots of unsigned talk | 3.3% |
| **In slots 1.4 times as long** | **1.9 to 2.3%** |
| The same, with signatures of no length | 2.9% |
| With every boat taken as proven | 1.3% |
| With no boat taken as a leaf | 1.5% |
| Joining on any boat's word | 2.3% |

So a little over 1% is the longer slots, and most of the rest is doubt about boats that have not been heard to send. Slower joining, which we had blamed, costs nothing that we can measure. 

On ten fresh fleets of 120 boats with 45 MB, the mean was 865 s against 837. That is 3.3%, or 2.2% without the worst, `outposts`, which took 985 s against 868 and which we have not traced. Before the last fix below the mean was 878, and `marina` took 1,058 s. **The cost in peace is not won back.**

## What the searches found

Harm is on 60 boats with 9 MB. Each attack is now a test, but for the last.

| Lie | Harm | The wrong rule | Now | After |
|---|---|---|---|---|
| Others have claimed the round, or withdrawn | 1.4 to 1.6 | One echo was believed, and its teller blamed afterwards | An unproven boat's echo needs a second. That costs nothing in peace, and the blame is gone | 1.0 to 1.3 |
| I am the neediest, and a far boat jams me | over 3 | Senders held back for it, so it was never served and never found out | A lone word counts only as "I am about to get this chunk", and is charged so | 1.0 |
| Symbols are quick | 2.4 | True timings are scarce, and a liar's were not | An unproven boat has one timing, and a probe does not speed up for it | 1.05 |
| My clock is 10 ms ahead | 1.5 | It could use all of the slew, so the next hop fell out of step | It has half, once a round | 1.1 |
| False pongs, from the boat that asked first | 1.5 | Four answers were enough | With under twenty, another boat is tried | 1.0 |
| Asking for a chunk that the schedule carries | 1.9 | It was answered by pull | Not while symbols are flowing | 1.0 |
| A false schedule and strange digests, in a crowd behind a lone relay | 2.6 | The crowd's answers drowned the relay, which so could not prove itself | Each teller is answered once in 5 s | **1.9** |

A proof now lapses after three minutes, since a relay can be captured too.

The last row is from the search on a fresh seed (1068), before its fix. One of its 150 random attacks was over the limit. After climbing, four winners were, from 1.6 to 2.6, all in that one place; elsewhere the
best was 1.23. The other three fell to 1.0 with the fix. What is left there is gossip: a crowd that has not joined keeps no control slots. **So the 30% is still missed, in one place of twenty.**

On four fresh places with 200 boats and 45 MB, that attack did 1.02 at worst, staying behind 1.05, and false claims with complaints 1.26. None of those places need be like the bad one.

## Fifty captured boats

Kestrel's fleet with a 46 MB model and ten staged boats, on one fresh seed, two small changes before the last: 2,153 s, against 1,651 s for their noise alone. That is **1.30 times**, where it was 1.47 and 1.25 is asked. On 240 boats with 15 MB, four
seeds gave 1.03 to 1.42. On two of those, wrong symbols alone cost 10%, false claims and greed 5%, and replays 3%, and together they cost far more than their sum.

## What failed

- **A boat's own word outranks any echo.** Its neighbours then never blamed a liar, while boats further off still believed it: 3.2.
- **A lone echo counts if at most two neighbours could second it.** Two such boats repeated it, and so seconded each other: 3.5.
- **A leaf may claim as large a subtree as any relay nearby.** Worse both in peace and under attack.

**Tests that pass narrowly.** The last fix moved three tests just past their limits, on two earlier states of the code: the attack on subtrees (1.31), the worth of the cached estimate (1.09 for 1.1), and
the forecast with only canaries staged (+21%). All pass as the code now stands, but through other changes, and not through a cure.

## Why it is off after all

We had judged its cost on fleets of 100 to 400 boats. Then we raced 1,000, with the other changes in, and stopped after 24 fresh fleets: **six missed their deadlines**, where one in forty had. Outposts took 937 to 1,046 s, two surveys 960,
and a convoy 1,068. By kind, they were 1 to 9% slower than other fleets of that kind had been unsigned, and about 5% in the mean. The time of the main job comes before what a liar can do to it. So `signed_talk` is a choice again, and
the rules against altered words are back for those who leave it off. Commit `069923c` has it as the only mode.

Behind lone relays the whole fleet joins in 20 s unsigned, and in up to 110 s signed. Until it has joined, an island keeps no control slots, and its reports drown the relay.

| Three tuning fleets of outposts | Mean seconds |
|---|---|
| Unsigned, before any of this | 987 |
| Signed | 1,115 |
| A boat keeps the control slots of a schedule that it doubts | 1,203 |
| Reports slow down as soon as a large delta is heard of | 1,116 |
| Both | 1,127 |
| Joining on one word | 1,298 |
| That, and believing every echo | 1,035 |
| Unsigned, as it is now | 1,068 |

These fleets are chaotic, and one run can be 30% out. None of the mends was kept. The first row was probably lucky: on six other hard fleets, the code from before and the unsigned code of now both average 941 s. A schedule that shore signs would let every boat join at once. It is not built.
