# A safe moment

A fleet's lead wanted boats to switch only between survey lines, or at night. Holds could not do that: each new hold killed a
12-second `check`, so a boat never switched in gaps of 8 seconds. A boat now asks the command `may_switch`.

## On the boat

The question comes last, after `check`. Asking first would need a gap as long as the check. But a model that has waited for
hours may have rotted, so a yes is followed by a verification and a second asking. Asking is not "changing", or a command that
hangs would keep away the config that mends it.

Only exit code 1 means "not now". A mistyped command exits with 127, and must alert instead of looking like a long line.

## Beside 0.3.0

| Need | A new kind would have | What was done |
|---|---|---|
| The wait, in a report | Made the report unreadable to an old shore | Codes at the end of the neighbours' list. An old shore shows the boat as held. |
| The waiver | Not crossed an old relay | It is an order to retry with a mark. An old boat takes it for a retry, which is harmless. |
| The config key | Stranded a boat that falls back | It is left out of the last config that worked, as in [the second radio](541-a-socket-for-each-radio.md). |

`verify/upgrade/safe_moment.py` tries all three against the released program.

## The verdict

A stage's baseline is taken when the stage is heard. With a nightly window that is hours before the switch, and dusk lies between.

| Way to a fresh baseline | Why not |
|---|---|
| Keep the stage's | Fair, since the controls have the same dusk, but a boat's own fall then means nothing. It remains the fallback. |
| The canary tells its neighbours | A captured boat could choose its controls' baseline. |
| Shore signs the stage again | Shore does not know when the gap comes, and a gap can be 20 seconds. |
| Controls ask their own command | Their lines are not the canary's. |
| **Shore keeps the controls' levels** | Chosen. A report reaches back five minutes, so shore asks for those when it hears of the switch. |

These were weighed by argument, and only the last was built.

`verdicts --random --window` cuts a day to two hours. Scores move by up to 0.15 at dusk, just as the window opens, and a story
lasts seven times as long as usual. The counts are of wrong verdicts, as good releases recalled and sick ones missed.

| `--window` | 12 boats, of 100 each | 30 boats, of 100 each | 100 boats, of 60 each |
|---|--:|--:|--:|
| `by-day`, with no waiting | 5 and 22 | 2 and 10 | 0 and 2 |
| `at-dusk`, with no waiting | 5 and 20 | 0 and 11 | |
| `night` | 5 and 18 | 1 and 11 | 2 and 1 |
| `short-night` | 9 and 16 | 0 and 10 | 1 and 2 |
| `lines`, whose stories are shorter and have no dusk | 3 and 18 | 0 and 6 | |

The seeds are 79002, and 79003 for 100 boats. The samples can show only a gross change, and show none. With no command, the
tables of `--random` and `--past` on seed 79004 are the same as before, byte for byte.

Against the usual stories, the night at first seemed to raise wrong recalls among 12 boats from 2 to 13 in 150 (seed 79001).
That comparison was unfair, since the longer story has many more storms. So `by-day` and `at-dusk` play the same weather with no
waiting.

One weakness is real. The turns of the last stage run out while the boats wait, so at dusk they all switch together. A fleet too
small for a holdback then has nobody to compare with, and a fall at dusk looks like the release's. Counting the turns from the
first yes would mend that, but would make most boats miss a short gap.

Also, a canary that goes silent before it has said that it waits is a doubt like any other. Two such draws took a stage from 3
boats to 9, which then switched together.
