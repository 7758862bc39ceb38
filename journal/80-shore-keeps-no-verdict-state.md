# 80. Shore keeps no state for the verdict

## The problem

The old judge lived in 13 files of shore, and its `Judge` had 18 fields of timers. A restart lost them, so three scans of the audit log
rebuilt some of them. A wider stage diluted a pending recall, so narrower stages had trials of their own. Exclusions were kept only in the
rollout's plan, so a later `stage` forgot them.

The new verdict is a pure function. The question was where shore should keep the two new things that must outlast a restart: the operator's
exclusions, and the end of a holdback.

## Options

| Where | Cost | Outcome |
|---|---|---|
| New entries in the audit log (`Excluded`, `HoldbackEnded`), folded into shore's state | Two kinds of entry and two fields. Both are lost with shore's disks, and a second shore knows neither | Planned first, and dropped before it was written |
| In the signed stage (`excluded`, `hold_back_s`) | At most 1.25 kB more for a stage among 10,000 boats | Chosen |

Boats hold every stage, so a restored shore learns both from the first boat that it meets. The holdback ends with one more stage for
everyone, so no boat needs a clock for it, and a shore that has doubts simply does not sign.

The clock that dates stages starts from the wall clock and then only counts. It never reads less than a live stage says. A wrong wall clock
can move the end of a holdback, and nothing else.

## What went wrong on the way

- **An all-clear on silence.** Once a stage had passed, shore told the verdict so, to stop it from polling. After a restart, status then said
  "healthy" with 0 of 12 boats heard, and would have ended a holdback on that. An independent check found it. A stage now counts as passed only
  while most of its boats are heard.
- **A stale verdict after `resume`.** A paused stage is judged without asking for fresh reports. Shore now looks again before it promotes.
- **An entry for each restart.** A start announces the stored stages again, so the entry that says whom the last stage takes in was written
  again each time.
- **A standing-by shore repeated the leader's list with its old clock,** which would have dragged the boats' estimate back. It now counts on.
