# The verdict in a fleet with a past

The wrong verdicts of [the stories with a past](333-stories-with-a-past.md) had few causes. The stories and their scoring are
unchanged. The model of shore lost the one rule that the daemon lost, by which a newer rollout ended a holdback.

| Cause | Bug |
|---|---|
| A newer rollout ended the holdback, so nothing was left to compare a late sickness with. | [7.12](bugs/7.12-a-newer-rollout-ends-the-holdback.md) |
| A small fleet had no holdback at all. | [7.11](bugs/7.11-small-fleets-have-no-holdback.md) |
| A bar that suits one soak was applied for hours. | [7.17](bugs/7.17-a-late-storm-spares-the-held-boats.md) |
| After a rollback, only the controls had baselines from the storm. One false recall so caused the next. | [7.16](bugs/7.16-a-rollback-in-a-storm-recalls-another.md) |

The work was tuned on seed 5001. Its first 300 stories of 900 boats have 1,380 releases. The good ones recalled fell from 29
to 0, and the sick ones missed from 16 to 2. Those that need a person stayed, at 28 for 29.

## The three aims, none of which is met

[The results](../docs/results.md#the-verdict) are of seed 6101, which was played once. Shore's own note of the boats that skip a
release came afterwards, and is not in the model, whose boats say so themselves.

**No stage is healthy beside gross falls.** None passed among 100 or 900 boats, and seven did in the smaller fleets. In 26
more releases, a stage that had passed was still healthy at some look. Among 30 boats on seed 5001 that figure rose from 8
to 14 with the holdback. In the two stories that were read, the fallen were the last few boats on an older version.

**At most 5 wrong verdicts in 2,000 among 900 boats, and 20 that need a person.** The 2,044 releases had 8 and 40, where
earlier seeds had 48 and 37 in 1,983. These were read from shore's findings, and not traced:

| Kind | Stories of seed 6101 |
|---|---|
| Three boats of a few on the version recall it | 51, 340 |
| The lots recall a good release, once with low baselines on the controls | 267, 309, 338 |
| A sickness of scattered boats goes straight to every boat | 57, 280 |
| A leak shows after 30 minutes, among power cuts | 139 |
| A person must decide on a release that harms only some boats | 15 releases, five of them under a gate |
| A good rollout is unfinished after 80 minutes | 25 releases |

Nothing was tried for the last two kinds. `few_good_releases_are_recalled_in_a_fleet_with_a_past` asks for at most 2% among
100 boats. Its 215 good releases had 11 recalls and now have 5, so it is an expected failure.

**No more misses than 0.1.0 or 0.2.0, at any size.** Neither version's lab plays stories with a past, so this compares the
stories of one release, `--random`, with 1,000 sick ones at each size. The old figures are those that were recorded then, in
[entry 72](72-the-verdict-by-lots.md) and in the manual of 0.2.0, and were not played again. Seed 31 was used for an
[earlier fix](332-mates-are-measured-from-one-baseline.md).

| Boats | 3 | 6 | 12 | 30 | 100 | 300 | 900 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.1.0, on seed 31 | 374 | 232 | 250 | 255 | 133 | 100 | 77 |
| This version, on seed 31 | 251 | **240** | 213 | 74 | 32 | 17 | 3 |
| 0.2.0, on seed 4054 | 232 | 291 | 250 | 199 | 82 | 33 | 4 |
| This version, on seed 4054 | 228 | 251 | 235 | 69 | 38 | 17 | 1 |
| Of those, on an island or scattered | 85 | 127 | 125 | 61 | 34 | | |
| Late by the clock, or by age | 100 | 85 | 85 | 3 | 3 | | |
| Good releases recalled by 0.2.0, and now | 16, 19 | 12, 10 | 10, 10 | 2, 2 | 9, 4 | | |
| Need a person, of 2,000: 0.2.0, and now | 373, 360 | 136, 198 | 19, 36 | 17, 79 | 17, 18 | | |

It holds everywhere but among six boats against 0.1.0, which recalled 56 good releases for that. Some of the gain is
releases that now wait for a person.

## Left as it is

`Metric::SCORE_IS_A_COPY` stays. Only the parser knows whether a lone value was printed as a fraction, and only the logbook
knows whether a stage says that lower is better. A typed flag would have to pass through every layer between them.
