# The manual in plain sentences

**The problem.** Without the page of results, `docs/` had 39,700 words, and the aim was 23,000.
[The previous pass](231-a-shorter-manual.md) had left out the longest pages, and much of the text was too terse to read.
For example, a hold could reach "only boats that shore's lists reach", although no operator's page said what those lists
are.

**The result is about 26,500 words, which misses the aim by 3,500.** Every page but the tutorial was written afresh, and
nothing was moved out of `docs/`. The counts are by `wc -w`, for which the bars of tables make about 1,400 words.

| Pages | Before | After | What went |
|---|--:|--:|---|
| Scenarios | 5,250 | 3,040 | Keys were spread over five sections, and are now given once. The fine points of how the lab fires events, and the rarer lines of a history, are left to the source. |
| Wire protocol | 4,450 | 2,320 | The formats stayed. The timers and pacing went, as did the fields of structures that the page links to. |
| Threat model | 2,510 | 1,370 | The names of tests went, and so did defences that the transfer's page also described. |
| Transfer | 1,900 | 870 | The page defined about 25 terms, most of which the modules' own comments explain. It is now an outline. |
| Limits and promises | 4,130 | 3,100 | Each repeated the runbook or the threat model. The limits of tracks and upgrades moved in. |
| The other pages | 21,500 | 15,800 | They lost what `--help` or an error message already says, and narration of internals. |

The changelog went from 2,175 words to 1,100, with every upgrade step kept.

## What we chose not to do

| Option | Words saved | Why not |
|---|--:|---|
| Leave the wire protocol to the source | 2,300 | Two checks are written from that page alone, which keeps them independent of the code. |
| Drop the rarer limits | About 1,000 | They still hold, and no other page has them. |
| Drop the recipes for Triton, ROS 2 and Wi-Fi | About 600 | Operators need them. |
| Merge more pages | Few | Error messages name many of the pages, and a merger saves only an introduction. Only the page on compatibility was merged. |

## How it was checked, and what was wrong

We compared the figures with a listing of every constant in the crates, and searched the source for each name in a code
span. `docs/drill` passed. On real daemons we also followed the tutorial, and the commands for tracks, config releases,
holds, logs, offline signing and most of the API. A scenario with the documented defaults for the fleet and radio
written out gave the same history as one without them.

These statements were wrong:

- The wire protocol listed a message of `unicast` that does not exist. It left out the stored kind 22, and that a frame
  may hold several flooded reports.
- The example that enrols a labelled boat lacked `--announce`, so a running shore would not have learnt of the boat.
- An independent check found that a slow link is not always logged, and that shore replaces a canary on hold only if the
  rest are too few.

The measured figures on the page of limits were not measured again, and the page says that many are from earlier builds.
We did not run the recipes for Triton, ROS 2, ARM or an HSM.
