# Staged is not loaded

## The problem

The verdict blamed a crash or a silence on the newest release that had staged the boat. That was nearly right while a staged boat
switched within minutes. Safe moments, holds and pauses put hours between the two, and independent checks on real daemons showed both
errors: [a release that killed its canaries escaped](bugs/30.1-dead-canaries-are-said-to-wait.md), and
[one that no boat had was recalled](bugs/30.4-absent-canaries-recall-an-unloaded-release.md).

The lab's stories could not have shown that, since they drew no pause and seldom held a canary. `driftnet-lab verdicts --hindered` now draws
pauses of deliveries and of rollouts, held canaries, power cycles of boats that seem stuck, absences, releases that kill as they load or
crash late, and up to ten trials on one boat. With the old verdict, it recalled 63 good releases in 1,000 among 12 boats, against 15 without those.

## The design

- **A boat counts its own crashes.** The baselines of its own stages count none until it tries the release.
- **Its neighbours answer for its silence.** It tells them the newest version that it checks, loads or runs, and they pass that on.
- **A silence that no version answers for recalls nothing.** It brings a draw or an alert.

## What was tried

| Option | Outcome |
|---|---|
| A new kind of report, with the versions in it | Not built. A boat must be understood by a shore on 0.4.0 before and after it upgrades, and relays on 0.4.0 flood only the reports that they can read. The words go in a statement of their own, just ahead of the report. |
| Trust the boat's own last report alone | Not enough. That report may not have left when the release kills the boat, and a boat on 0.4.0 says "not now" all through a load. |
| Save the version among the measurements, and hold `check` and `activate` until that is on the disk | Built, and undone. 52 protocol tests failed, and rightly: the measurements are saved in a lane that nothing may wait behind, and nothing may come between a verification and the load. The boat already saves a mark for each try, which is synced before any swap. A start that finds more tries than counted crashes knows that the last crash came in one. So no format changed. |
| Name the default track in the word | 12 bytes in each hello of a staged boat broke the bound on an idle pair's talk, at 40,638 bytes for 40,000. The word now takes 5. |
| Count crashes while a boat awaits its turn in the last stage, so that it stays a fair control | Not built. A turn lasts a whole soak in a small fleet, and the old version's crashes would be the new one's for that long. Such a boat is instead left out of that one comparison. |
| Drop a canary's faults from before its switch | Not built. The controls would keep theirs. The window of recent faults begins at the drawn boat's switch for the whole group. |

The mark of a try is sent to the disk before `check` starts, but `check` does not wait for it. A `check` that cuts the power within those
milliseconds is blamed on the running version. The word to the neighbours is unsigned. A captured boat can so move the blame for a silence
that two honest neighbours confirm, which at worst gives what 0.4.0 always did, or an alert in the place of a recall.

## Wrong verdicts

`driftnet-lab verdicts --seed 82001`, with the options below. Nothing was tuned on that seed. Each cell gives good releases that were recalled,
plus sick ones that were missed. Rows with a star were measured before [the last three fixes](bugs/30.9-three-faults-of-the-first-fix.md), which
moved the other rows by one at most.

| Options | Boats | Releases | 0.4.0 | Now | Need a person, 0.4.0 | Now |
|---|--:|--:|--:|--:|--:|--:|
| `--random` | 12 | 2,000 | 15 + 220 | 15 + 222 | 18 | 17 |
| `--random` | 100 | 2,000 | 6 + 68 | 5 + 67 | 10 | 10 |
| `--random` | 900 | 2,000 | 1 + 8 | Not measured | 6 | |
| `--random --hindered` | 12 | 2,000 | 68 + 161 | 22 + 173 | 31 | 38 |
| `--random --hindered`* | 100 | 1,000 | 53 + 17 | 13 + 20 | 4 | 4 |
| `--random --window lines`* | 12 | 2,000 | 8 + 186 | 8 + 186 | 32 | 33 |
| `--random --window night`* | 12 | 2,000 | 95 + 176 | 88 + 173 | 8 | 9 |
| `--past`* | 12 | 2,010 | 22 + 136 | 17 + 138 | 40 | 37 |
| `--past` | 100 | 2,026 | 9 + 49 | 9 + 55 | 38 | 32 |
| `--past --hindered`* | 12 | 2,539 | 71 + 109 | 53 + 121 | 83 | 83 |

Where waits, holds and pauses are drawn, false recalls fall to a third or a quarter. A few more sick releases are missed in most rows, and two
rows are worse in all. The three new misses among 12 boats were traced. Each release sickened two or three boats, and 0.4.0 had recalled it
only by counting one more boat with "other faults". That boat was most likely one that an outage had taken before it loaded anything, which is
this very bug. The six among 100 boats with a past all sicken one island, and were not traced. The run among 900 boats did not end in time, and
is still owed.

## What stays open

A recall when the controls are cut off, when pinned canaries crash, after power cuts, or when `check` starves `health` was looked at again.
Knowing the version changes none of them: each has a story with a good release and the same reports, which a test holds
([7.5](bugs/7.5-a-straggler-holds-up-a-recall.md), [7.15](bugs/7.15-a-gate-saves-a-release-that-crashes.md),
[7.3](bugs/7.3-power-cuts-excuse-crashes-for-ever.md)), or a fall during `check`, which must count against nothing
([7.4](bugs/7.4-a-release-stops-health.md)). Shore waits or alerts in each.
