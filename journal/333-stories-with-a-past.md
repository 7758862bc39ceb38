# Stories with a past

The random stories had one rollout each, and so missed every bug in which one release spoils the verdict on another.
`driftnet-lab verdicts --past` plays three to six releases on one fleet. Over two in five are sick, and one fix in five mends
nothing. The operator makes quick fixes, rolls back, pins, gates, holds back and names a second metric. Boats are off, cut
off, held or new. The frequencies are guesses.

A second player would have drifted from the first, so the one player learnt to keep a ledger. On 600 random stories of one
release, and three tellings of each named story of up to 100 boats, it prints the same tables as before.

The logbooks, measurements, draw and judge are the shipped code. Shore's steering and its reading of a report are a model of
the daemon's. So what the stories find are leads. They have no labels, no step back, no report of a download, and no
random restart of shore. Version 0.2.0 and 0.1.0 were not measured with them.

## The truth

| Term | Meaning |
|---|---|
| Gross falls | Shore holds reports from a tenth of the boats that run the release, and at least three, each made after the release had cost that boat 0.15 for a minute. That is reckoned from a good model, so it counts even if the release before was as sick, or the weather hides it. |
| Passed | A stage was first found healthy, or was found so when its holdback was due to end. Later looks count as "stayed healthy". |
| Overtaken | The operator ended the rollout early. A sick release that reached every boat is overtaken only if it was replaced within 15 minutes of its first harm, and is otherwise missed. |

## Figures

Each size up to 100 has 450 stories of seed 5001. The largest has 50 stories of each seed from 5001 to 5009. Nothing was
tuned on these seeds. A story of 900 boats takes about six seconds of one core, so no test plays them.

| Boats | 3 | 6 | 12 | 30 | 100 | 900 |
|---|--:|--:|--:|--:|--:|--:|
| Good releases | 1,124 | 1,098 | 1,154 | 1,132 | 1,164 | 1,076 |
| Of those, recalled | 51 | 28 | 33 | 19 | 65 | 37 |
| Unfinished after 80 minutes | 119 | 52 | 40 | 55 | 17 | 15 |
| Overtaken by the operator | 192 | 218 | 240 | 236 | 248 | 230 |
| Sick releases | 878 | 920 | 877 | 917 | 859 | 907 |
| Of those, missed | 163 | 177 | 133 | 107 | 31 | 11 |
| Held for a person to decide | 128 | 87 | 21 | 58 | 28 | 22 |
| Overtaken by the operator | 149 | 113 | 104 | 79 | 57 | 46 |
| Passed a stage beside gross falls | 1 | 2 | 0 | 4 | 1 | 0 |
| Stayed healthy beside gross falls | 4 | 5 | 3 | 8 | 2 | 0 |

The aim was that no stage passes beside gross falls, and that 2,000 releases among 900 boats have at most 5 wrong verdicts
and 20 that need a person. Neither is met: those 1,983 releases had 48 and 37.
[Entry 334](334-what-the-stories-with-a-past-find.md) sorts them.

## A wrong truth

At first a good release could gain up to 0.03, as in the single stories. The next good one then lost that much, and shore
was right to recall it. Good releases in a series gain nothing.
