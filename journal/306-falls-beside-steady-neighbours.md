# Falls beside steady neighbours

Once every boat runs a release, the lots have no controls. A sick island, or half of a small fleet, then only raised an
alert. No lot chose the fallen boats, so chance cannot be reckoned. `beside.rs` asks instead whether falls that have lasted
three minutes follow the release in a way that weather does not.

| The falls | How many | Why weather seldom does that |
|---|---|---|
| Came with each boat's own switch | Over a twentieth of the fleet | It would strike the group mates that switched at other times too. |
| Struck an earlier stage | Most of it | It does not know the lot. |
| Struck at any time | Half the fleet, with a quarter spared | It leaves no steady mate beside most of the fallen. Among 30 boats or fewer that is not asked, so there it can. |

In the other direction, late falls on less than most of a lot, and less than half the fleet, recall nothing after a rollout
is complete. That was so in 0.1.0.

## What it gains and costs

`driftnet-lab verdicts --random --seed 31`, with 1,000 stories of each kind, or 300 among 900 boats. The work was tuned on
seed 1 alone. Each cell has the figure before and after this entry and [entry 307](307-a-fresh-lot-confirms-a-fault.md),
with bugs 7.1 to 7.9. They were not measured apart, but the rows on islands are mostly this entry's, and those on crashes and
kills that one's.

| Boats | 3 | 6 | 12 | 30 | 100 | 900 |
|---|---|---|---|---|---|---|
| Sick, and missed | 244, 244 | 245, 244 | 222, 213 | 161, 139 | 55, 33 | 0, 0 |
| Of those, on an island or scattered | 95, 95 | 131, 129 | 115, 113 | 73, 51 | 51, 28 | 0, 0 |
| Sick, and needs a person | 291, 291 | 149, 151 | 24, 26 | 68, 63 | 17, 17 | 3, 3 |
| Good, and recalled | 17, 17 | 9, 10 | 9, 6 | 0, 1 | 5, 10 | 0, 0 |
| Good, and unfinished after 80 minutes | 186, 186 | 72, 72 | 38, 40 | 63, 64 | 12, 12 | 2, 2 |
| Harm of a release that crashes, in boat-minutes | 66, 66 | 113, 111 | 186, 188 | 176, 230 | 92, 97 | 171, 355 |
| Harm of one that kills | 164, 164 | 118, 130 | 102, 154 | 589, 933 | 34, 66 | 500, 540 |

Among 100 boats twice as many good releases are recalled. Those were not traced. On seed 1 that figure fell from 10 to 8, and
two of the eight were this rule's, each on six boats. The smallest fleets gain nothing.

## What failed on the way

| Trial | What happened |
|---|---|
| Half the fleet against whatever boats are left | On seed 1, good recalls among 12 and 30 boats rose from 4 and 3 to 13 and 17. Mostly a storm had spared a boat or two, or a liar always scored zero. It also found 19 and 15 more sicknesses by the clock, which the floor of a quarter gave up again. |
| A fall has lasted when the boat's report says so | Every test passed, and real daemons failed: a boat tells of a fall once, and its next report is ten minutes later. So shore asks such boats. That came after the table, with the fixes of bugs 6.21 and on. Together they give 211 and 136 missed among 12 and 30 boats, and 6 and 2 good releases recalled. |
