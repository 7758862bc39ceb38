# 83. Shares and durations that are easily misread

Scores, `--drop` and the radio's `share` are fractions, so operators wrote `--stages 0.03,0.25,1`. That was one boat three times, and a
pipeline was told that the rollout was complete. `--soak 5M` was five months.

| Option | Outcome |
|---|---|
| Read fractions as fractions | Rejected: `0.5,1` is a real plan for 10,000 boats, and guessing wrong sends a release to everyone |
| Ask at the terminal | Rejected: the case that hurt was a pipeline |
| Refuse every share below 1 that has no `%` | Rejected: `0.5,5,100` is clear, and worked before |
| Refuse a list with no `%` and no share above 1, and print both readings | Chosen |

The first version also refused `stage --percent 0.5`. That was a wrong guess: the option names its unit, errs towards fewer boats, and
its reply lists them. A plan that ends below 100% now warns, which covers `--stages 1`.

A capital `M` is refused in every duration on the command line, since nothing in Driftnet takes months.
