# A recall can exceed a cap on the slowest channel

**This is not mended.** The test `even_as_their_alarms_have_a_release_recalled` plays 12 seeds of a recall among 24 boats, at 100 kbps under a cap of 20%. It failed once after reports were paced, so we played more seeds.

| Program | Runs over the cap | Worst ten seconds |
|---|--:|--:|
| The protocol of 6c45c0b3 | 1 of 48 | 20.6% |
| With [paced reports](210-shore-paces-its-reports.md) | 1 of 60 | Just over 20.0% |
| The same, with the reports' pools saving up 10 s in place of 60 (not kept) | 1 of 96 | 20.3% |

A usual run takes 14%. So the fault is old, and any change to the protocol has about one chance in five of failing that test.

**The cause.** In the worst ten seconds, the rollback's own frames take about 9% of the air. Alarms, canaries' reports and floods take most of the rest. Each class keeps to its share, but a rollback has no share, and no class gives way to it.

We guessed that the pools' savings let the reports burst, and the last row shows that guess to be wrong. We did not try holding reports back during a rollback's burst. That should work, but would delay an alarm about another release.
