# The manual's figures, measured again for one release

The page of results had figures from four releases, and a reader could not tell which still applied. There were three options.

| Option | Why not |
|---|---|
| Repeat everything | It needs well over a thousand core minutes, and an idle machine for the real daemons. |
| Keep the old figures, each with its release | That was the page that nobody could read. |
| Repeat the cheap simulations, and move the rest to [the journal](results-before-0.4.0.md) | We chose this. The page lists what was not repeated. |

Every run here is of 8ca3d8cd, on seeds 76001 to 76003, which nothing was tuned on. Changes after that commit are not in these figures, but for the row on reboots.

| Section | Command, after `driftnet-lab` |
|---|---|
| Fleets of 1,000 | `sim scenarios/NAME.toml --seed N --set fleet.model=60MB --set event.1.percent=3`. That stages 3% of the boats, so it reports that the expectation `running` is unmet. |
| Coasts and rates | `sim scenarios/kestrel-channel.toml --seed N --set fleet.model=46MB`, and the row's own `--set` |
| Reboots | `sim scenarios/reboots-channel.toml --seed N` |
| A cap on a channel | `sim scenarios/own/isles-channel.toml --seed N --set fleet.model=46MB --set event.0.delta=45MB --set limit=180m --set radio.share=SHARE` |
| A cap on links | `sim scenarios/own/cove-links.toml --seed N --set event.0.delta=3MB --set radio.share=SHARE` |
| Rollbacks | `sim scenarios/own/cove-rollback.toml --seed N --set fleet.model=600MB --set event.2.at=5m` |
| Tracks | `sim scenarios/two-tracks.toml --seed N` |
| The verdict | `verdicts --past --seed 76001 --rollouts 200 --boats N`, with 150 rollouts for 900 boats |

Little has moved since 0.2.0. The caps of 0.3 and 0.2 on a channel took 4% and 5% longer than the means of then, and 20 Mbps took 7% longer, each on one seed, and we did not trace that.
Links took 306, 305 and 315 s on the three seeds. Reboots took 998 s, where three other seeds had taken 844 to 880. A later fix brought that seed to 877 s, which is the manual's figure, although that seed was by then no longer fresh.

The manual's table of the verdict leaves out three columns of the command's:

| Boats | 3 | 6 | 12 | 30 | 100 | 900 |
|---|--:|--:|--:|--:|--:|--:|
| Good releases that were unfinished, but staged for every boat | 12 | 10 | 3 | 1 | 10 | 4 |
| Sick releases that passed a stage despite gross harm | 0 | 3 | 1 | 0 | 0 | 0 |
| Sick releases that were still called healthy despite gross harm | 1 | 6 | 4 | 3 | 2 | 0 |

Harm is gross if the release lowers the score by 0.15 on a tenth of its boats, and on at least three, and shore has their reports.
