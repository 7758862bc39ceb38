# F1: the `sim` suite passed only on its own dice

**Seen.** With other dice for the radio and the nodes, it failed 13 times in 14. So any change to the protocol would have failed it.
`DRIFTNET_SHIFT` now does that on purpose: see [developing](../../CONTRIBUTING.md#no-test-may-pass-by-luck).

## Tests that were wrong

Each keeps its limit.

| Test | What was wrong | Now |
|---|---|---|
| A lone link; a radio that is faster than it says; a crowd's reports; the bytes of a rolled-back version | One seed, of a figure whose spread crosses the limit | The mean of 5 to 32 seeds |
| A boat that is charged its airtime | It counted a byte too many for each message, which came to nearly all of its tolerance | The true size, on three seeds |
| A corrupt fallback, both | Now and then the stage was lost, and there was nothing to revert | Three seeds on which the boat ran the version |
| Schedules start from the last estimate | With the cache the pace is within 1% of the truth on every seed. Without it, it is 1 to 35% out, and the mean of that is about the limit | The worst of 12 seeds, on each side |

## Mended in the system

- **A false schedule ends.** See [D11](D11-false-pace.md).
- **Slow beacons along a line,** on 2 seeds of 100. With one listener, a probe has a timing or two. One turn of the coordinator's that shared the air,
  too mildly to draw a complaint, outvoted them, and slowed the whole fleet by over a third. It now takes two turns to slow the pace by over a tenth.
  A pace that is truly too quick is put right one turn later. The test is `it_takes_two_slow_turns_to_slow_the_pace`.

## Still open

Each has a test that plays seeds until one is over the old limit, and is marked `should_panic`. Another beside it holds what is true.

| Bug | How often | Cause |
|---|---|---|
| The forecast for a release of under a minute is out by over a fifth | 1 seed in 6 | It is a tenth too late on average, and one round is 3% of the whole. On 1 seed of 60 it is far too early: shore's probe failed, the next measured 80 ms of latency for 20 amid pulls, and the release took 167 s for 48 |
| The forecast for a nearly deaf last boat is over a tenth too early | 1 in 40 | It moves only in steps, when a report from that boat gets through |
| Bad weather far from the coordinator costs up to 2% more than its limit | 1 in 20 | The spread of the election: see [71](../71-elections-in-fades-and-wide-sense.md#two-tests-that-failed), where several cures were tried |
| One liar slows a fleet by 45%, even with signed talk | 1 in 8 | Not its false clock, as was thought, but its false records. Each neighbour answers them with nine frames a second. They have not joined the schedule, so they keep no slots, and jam the lone relay that they are waiting for |

**Tried for the forecasts,** on seeds 1 to 60 of their tests. None of these ends the misses, and none was kept.

| Change | Misses | Its price |
|---|---|---|
| Short releases, as they are | 10 | |
| What shore expected counts half as much | 9 | |
| Every forecast is a tenth shorter | 3 | The five other runs are too early throughout, by up to 17% where it was 8% |
| The nearly deaf boat, as it is | 6 | |
| The fleet's period counts 0.3 as much against a boat's own | 4 | |
| No boat is expected to catch up | 2 | Lossy links are up to 10% too late, for 5%. [It has been 34%](../70-the-fleet-as-a-pipe.md#the-forecast) |

**Tried for the false records.** It is the wants for them that jam the relay, and not the inventories. With the wants' share cut from 0.5% to 0.1%, the slowest of 24 seeds took 230 s, for 306 (194 in peace).
But that share is also all that gets a true record past a liar: a spoiler then held up its own revocation for 74 s, over its limit of 60. That is the worse bug, so the cut was undone. A quarter of the inventories' share changed nothing.

## Found since

**An honest boat was banned for 45 s,** where `a_polluter_is_banned_and_the_boats_whose_names_it_uses_are_not_for_long` allows 3, on 3 seeds of 150. A spoilt chunk had symbols from two
strangers, and the one that had sent more got the long ban. That is now only for a chunk's sole stranger. None of 150 is over, and the release takes as long. The test is `of_two_strangers_neither_is_banned_for_long`.

**An independent check** found several of the new tests weaker than the old, and tightened them.
- A mean or a median bounded no single run. `Figures::assert_under` now bounds the worst too, for the two tests of a lone link, the crowd's reports and the bad weather. Each fails with its mechanism out. The two forecasts have a wide bound, beyond the worst that their open bugs have shown.
- The ratio of two worst runs passed a cache that was made 8% slow, at 1.18, where the old mean gives 1.07. The cached pace must now also be within 2% of the truth on every seed, and that catches it.
- No passing test played the attack with false records any more. One does again, with the old limit on the mean of seven seeds, and a bound on the worst.

With the limit on one boat's push taken out of `Clock::sync`, both tests of that attack still pass. `one_witness_pushes_it_by_half_of_a_rounds_slew_at_most` does not.

**A later check** ran those tests, and compared each with the one that it replaced. All keep the old limit, but most only for the mean or the median, so they are looser for a single run.
Where a bug is open, its expected failure holds the old limit. For these, nothing does:

| Test | Single runs over the old limit | The worst may be |
|---|---|---|
| A lone link | 6 of 96 | 1.15 times the limit |
| A radio that is faster than it says | 1 of 16 | 1.15 times |
| A crowd's reports | 2 of 5 | 1.5 times |
| The bytes of a rolled-back version, on a channel | At least 4 of 108, by up to 7 s | Whatever lets the fleet settle in 30 s |

## After the other fixes

The suite **does not pass under ten shifts**. On 92363cf, of 294 tests:

| Shift | Failed |
|--:|---|
| 1 | None |
| 2 | Two tests of the cap ([E13](E13-more-runs-over-the-cap.md)). The forecast for the last boat, once 42% out. `even_where_they_cannot_hear_shore_and_never_last_until_their_first_load` |
| 3 | One test of the cap (E13) |
| 4 | `a_lone_link_does_not_idle_between_chunks`. The run was stopped with three tests to go, and the other shifts were not played |

The last of shift 2 depends on its dice. Two of its three canaries lost power before they had loaded the version, and never lasted the 20 s to move forward. So only one boat ran it, and shore rightly held the stage and alerted.
None of these tests was changed.

### The forecast of shift 2 was the system's fault

The nearly deaf boat held 3% after 200 s, and its first report was due at 5%. So shore thought that all were done. On links, a boat now also reports a gain when its download has gone on half as long again since its last report, and 20 s at least.
The worst of 130 runs is now 15% too early, and three are over a tenth. `and_never_far_too_early_while_that_boat_is_between_two_marks` bounds 30 seeds at a quarter, and fails at 29% without the fix.
It costs a few more reports from about one boat in each neighbourhood. With no least wait, a lone link took 1.3% longer and broke its limit.
An independent check ran that test under shifts 21 to 23, and it passed. The worst of those 90 runs was 22% too early, and four more were a tenth or over.

### The lone link of shift 4 was the test's fault

Lost frames held the manifest up for 5.2 s, where 0.8 s is usual, and the chunks then took their usual time. The bound on the worst run counted that wait, and one seed in 1,000 was over it. So about one shift in 30 would fail.
The mean still counts all of the time, against the same limit. The worst run has the same bound too, but a wait for the manifest counts there only up to the median. No such wait may be over 10 s.
The test fails with `uploads_to_one` at 1, and at 2 on the slow link.
