# The targets, and where each stands

Times are seconds until the last boat holds the release, in the simulator unless a row says otherwise. "0.1.0" is the figure of that release.
"Not begun" means that no work has aimed at the target, and that the figure has not been measured again.

## The main job

| Course | 0.1.0 | Now | Target |
|---|--:|--:|--:|
| The archipelago, on a channel | 815 | Not begun | 780 |
| Forty drawn fleets on a channel, mean | 899 | Not begun | 820 |
| `wide-sense`; `swell`; `rough`; `physical`; `sea` | 984; 949; 987; 1,057; 1,500 | Not begun | 880; 880; 920; 980; 1,200 |
| The archipelago, on links | 343 | Not begun | 280 |
| Ten drawn fleets on links: mean; worst | 388; 455 | Not begun | 320; 380 |
| Real daemons on loopback | 34 Mbps | Not begun | 400 Mbps |

## The verdict

PENDING

## The ground

PENDING

## Not begun

| What | 0.1.0 | Target |
|---|---|---|
| A fine-tune of every weight of 600 MB | 30 to 80 minutes | 15 minutes |
| A shore is destroyed in mid-release | The release never arrives | Nothing confirmed is lost, and orders are taken again within 30 s |
| Changing Driftnet or its config at sea | A visit to every boat | A release like any other |
| 10,000 boats on a channel | 1,123 s with one shore | 950 s with four. `revoke` now works at that size |
| Tracks, an API, and keys that are not files | None | Each works on real daemons |
