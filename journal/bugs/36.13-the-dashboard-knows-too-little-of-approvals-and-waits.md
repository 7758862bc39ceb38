# 36.13: the dashboard's words knew too little of approvals, waits and pauses

**Seen.** By an independent check of the dashboard, in a browser, on fleets of four to six real daemons.

| It showed | Cause | It now shows |
|---|---|---|
| "100% 4 boats, Done", while a boat said "not now" | A stage's bar knew only that shore had passed the stage. | "3 of 4 known to run it" |
| An approval that read like any other start | The page built an entry's words by itself. | The words of `status --audit`, from one function |
| The advice to give `rollout`, for a version that awaited approval | The headline asked about approval only during a rollout. | "Awaits approval" |
| Nothing about the rollout that an approval ends, and later "Soaking" for its version | A rollout that another replaces had no word in the log. | The question and the entry name it, and the headline says "Rollout ended". |
| "Delivering", "downloading 2" and "Installing", in a pause of deliveries or a wait | The headline and the rows did not look at either. | "Deliveries paused" and "Waiting" |
| 50 of a digest's 64 digits | The dialog did not wrap a long word. | All of them |
| "Heard: Never" after a restart of shore | Shore forgets its reports at a start. | "Unknown" |
| A label that was cut | The column was as wide as the longest name alone. | The whole label |
| An error after signing out | The hidden map drew a silent boat with a radius below zero. | Nothing |
| Buttons that moved when a notice went | The notices stood above them. | The notices stand below. |

**Tests.** `the_dashboard_agrees_with_shore`, in a real browser.

**Cost.** An entry that begins a rollout has a new field, `replaces`, which 0.4.0 ignores.
