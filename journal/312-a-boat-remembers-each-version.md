# A boat remembers each version

An independent check found four ways in which a release that follows a sick one passed, or was not recalled. They had
one cause. At a switch, a boat decided once what its baseline and its fall meant, and dropped the rest. What it learnt
later could not be applied: that a version was rolled back, that another metric mattered, or that it had to go back.

[Entry 271](271-evidence-names-its-release.md) had the boat keep its time on each earlier version. That record has become
a **stint**, which also has the date of the version's fall, and the mean of every metric if the boat left it without
doubt. Reports are unchanged, and the stints are stored where 0.2.0 does not look.

| Later news | What the boat does |
|---|---|
| The version of its baseline is rolled back | It goes back to the stint before, where that was better. |
| A stage names a new metric | For a later release, it finds the earlier level in a stint. Doing so for the running one was [undone](bugs/6.51-a-late-metric-blames-the-weather.md). |
| It reverts | It takes up that stint's soak and fall. |
| A newer release is staged | Nothing. A fall is measured from the baseline of the version that runs. |

## A fall that spans a switch

A boat that was down before it switched accuses nobody, or a storm would recall every release. But a haze then excused a
collapse. Measuring the fall again from the new baseline is not enough, since a baseline is a mean of five minutes, and
lags behind a haze that is younger. So the boat notes the depth of the fall at the switch.

These are the wrong verdicts of `driftnet-lab verdicts --random`, in 1,000 stories of each kind, without and with the
change. The second seed was fresh, and both of its sides also have the recall for lasting falls.

| The fall is the new version's if it gets | Seed | Release | 8 boats | 30 | 100 |
|---|---|---|---|---|---|
| Twice as deep, at any time | 31001 | Good | 31, 31 | **2, 6** | 7, 7 |
| | | Sick | 243, 239 | 159, 156 | 71, 71 |
| Three times as deep, in the first minute of samples (chosen) | 31002 | Good | 22, 22 | 5, 5 | 7, 6 |
| | | Sick | 242, 241 | 141, 139 | 34, 34 |

The first rule most likely took storms that were still arriving for sickness. The stories have one rollout each, so they
show what the change costs, and hardly any of what it gains. Fleets of 900 were not measured.

A fall that began in one release's first soak, and outlasts five minutes of its fix, is also the fix's. Otherwise two sick
releases for every boat would only alert, since nobody runs the first, and the second changed nothing. The five minutes
let a moving average recover on a good fix. A storm that spans both can so recall a good one.
