# One overview of shore's state

## The problem

`status`, its JSON, the metrics and the dashboard each worked out for themselves which version mattered, who ran it and which orders
applied. About 150 lines of that reasoning were JavaScript, which only a browser could test. Trying the product as a new operator
found eight groups of wrong answers on the page, and most had one cause: there were three notions of "the version".

| Notion | Used by | What went wrong |
|---|---|---|
| The newest live release | Totals, colours, legend | Publishing 6 while 5 rolled out moved every count to 6 |
| The version on trial, or the newest | Buttons | An alert said to roll back 2, and the only red button rolled back 3 |
| The recalled version | Health panel | It kept the scores from before the recall, while every boat was sick again |

## Options

1. **Mend each function in the page.** This was the smallest change, but the text and the metrics would have kept their own rules, and the
   next verdict would have had to be worded in two languages. Not built.
2. **Render HTML in Rust.** The map, the charts and the table of 1,000 rows need data in the browser anyway. Not built.
3. **One `Overview` in Rust, which the page only draws.** Chosen. It holds sentences, colours, counts, and the orders on offer with
   their questions. The page sends an offered order back unchanged, so it cannot offer one thing and send another.

The overview is made in the client of the control socket and not in shore, so that wording costs the protocol loop nothing. One file,
`status/verdict.rs`, looks inside a finding. The old page is in history at 67f477dd.

## What each change gains by itself

| Change | Gain |
|---|---|
| One subject: trouble first, then what is on its way, then the newest. One total for each version that runs | Publishing moves no count |
| Rollback buttons come from the alerts, and only a suspect's is red | The button matches the advice |
| Health comes from the latest reports, grouped by the version that runs | No stale scores, and no dependence on the judge |
| Every reply says whether the request's token is good | A page that outlives shore stops offering orders |
| The page grows, and the table has a height of its own | 280 px at 1280 by 800, where it had 0 |
| The audit line is split in Rust, before the name is added | "J. Smith" stays whole |
| "Back on version N" needs most boats to have said so | No claim that a 3% stage is the fleet |

## Wrong guesses

- I expected to need a browser driver for keys and focus. Two calls on Chromium's debugging pipe, which the tests already use, were enough.
- An existing test expected "Back on version 2" at once after a rollback, before any boat had reported. It asserted the very claim that
  was wrong, and now waits for the reports.
- Two tests changed the page's JSON to fake a verdict. With no logic in the page they would have proved nothing. They now change shore's
  state and pass it through the real overview, as do the tests of states that take a real fleet a quarter of an hour.
- The first screenshots showed an empty chart of scores for a version that never loaded, and a note that filled half the window. No assertion had caught either.
