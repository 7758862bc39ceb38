# 82. The old stories, told to the new verdict

## The problem

About 100 tests told shore a story by writing a boat's conclusion into its report: "I fell 60 s after I switched". Boats now send
measurements, and conclude nothing, so none of those reports can be written by hand.

## Options

- **Script the measurements:** play a logbook through five invented minutes for each report. This is quick, and is kept for the tests of
  disks and orders, which only need a stage to pass or fail. It cannot tell a story in which timing matters.
- **Run them in `sim`.** The scenario language cannot silence one direction of a link, or make one boat's `health` waver.
- **A sea with no radio** (`lab/tests/parts/sea`): 200 real logbooks and a real shore, second by second. Chosen. The 89 stories of the first run took 18 s.

## What it found

The verdict had been tuned on random stories. The first run of these failed 20 of them, and most failures were faults of the verdict:

| Story | Fault |
|---|---|
| A storm during the turns of the last stage | Recalled a good release: boats that fell before they switched were counted |
| A storm that begins or clears just after a turn | Recalled a good release at odds of 545 and 1,520: the two sides were averaged over slightly different seconds |
| Two liars among three canaries | Recalled, though a few more boats could have been drawn |
| Boats that stay low after a revert | Recalled the fallback |
| Canaries that go silent after the rollout | No alert |

Real daemons with a soak of six seconds found two more, which neither the model nor the sea could, since both use slots of 20 s. A
release on which `health` could not be run reached every boat, because slots from the version before counted as measured. And a lone sick
canary was never compared, because the other boat's report was older than the canary's 15 slots of one second.

## Answers that changed

- **Unheard is unknown.** The old judge recalled after four minutes when no other boat answered, and so recalled good releases in a storm
  with an outage. Shore now holds, alerts, and recalls once the others are heard.
- **A storm holds no rollout.** Several stories relied on a storm to keep a stage open, and had to be told with a pause.
- **A `health` that cannot be run** is a missing metric. The stage waits, with the cause. The old judge had a rule of its own to recall that.
- **Canaries that die together are a recall,** on their neighbours' word, whatever killed them.
