# The cap as durations

**The problem.** `is_capped` was asked 58 times in 24 files, although the egress claimed to be alone in knowing of the cap.

## The design that was not built

[An earlier entry](127-the-cap-is-still-in-many-places.md) proposed rests in the link layer, on a clock that the whole fleet keeps at all times. We went through the branches to see what that would delete, and did not build it. So it has no numbers.

- The clock needs the radio's latency, which only a probe measures. Under a cap hellos are up to 180 s apart, in which two clocks can drift by 36 ms, and the spells have 50 ms to spare. So the link layer would need its own pings, beacons and limits on liars.
- Islands would still meet out of step, and restarted boats would still have to listen first. The leaps and the pauses would move, and not go.
- Two senders that defer to each other would still spill into the rest. The slow start would stay, and pull would need one too.

## What was done instead

A temporary build could force each branch either way. We played the same 60 small stories of the swarm with whole groups of branches forced. The figures are geometric means of the ratio to the old code, with their standard errors.

| Group | Time to settle | A release's time | A rollback's time | Over the cap |
|---|--:|--:|--:|--:|
| Eleven branches take the uncapped side under a cap | 0.92 ± 0.03 | 1.01 ± 0.02 | 1.03 ± 0.06 | 0 |
| Sixteen take the capped side with no cap | 0.96 ± 0.03 | 1.03 ± 0.02 | 0.95 ± 0.04 | |

Neither group lost anything that we could measure, so we did not measure each branch alone. The branches then fell into four kinds.

| Kind | Branches |
|---|---|
| The capped behaviour serves both | No pull is answered for a stream that a schedule carries, so a winner is never busy with one. One chunk is worth a schedule. A very slow radio is not timed by batches. Shore always answers a plea. Route adverts wait for a slot, and are spread out. A rollback's burst on a channel has no inventories beside it. |
| The rule for a cap was not needed | A slowed sender stopped by chance, which the slow start had made needless. Two pulls shared a count. Routine news had a longer period, an early hello was refused, and a burst had its own timetable and ignored the slots. |
| A duration that is zero with no cap, `Radio::rest` | The pause after a pulled symbol or one of the floor's, the gap between volleys, the wait after a start, and the time in which probes go at half pace. |
| A property of a schedule with rests, `Radio::duty` | The slow start, the pause, one schedule at a time, the least pace, a slow probe that must be repeated, and taking the rests of a doubted schedule. |

The last kind removes no rule. Those six now ask the schedule and not the radio, as the clock's leaps already did.

## What earned its place

- **A large delta takes no guests with no cap.** We let every schedule take them, and saw no loss, since the swarm's stories have few large deltas. But 200 kB on another track then took 871 s to pass 45 MB, where 120 are allowed.
- **Noting a doubted schedule with no cap.** With that, `the_next_schedule_learns_nothing_from_a_false_one` failed, at 660 s where 568 are allowed. We had thought it harmless, but it lets a liar's figures into the next probe.
- **Whether a named boat's flooded report goes first.** If it always does, a rollback took 10.4 s to leave a crowd on slow capped links, where 10 are allowed. In the build where it never did, two tests of rollouts failed, though we did not show that this was why. So `routing/flood.rs` still asks.
- **The eight branches in `unicast`** were not tried. They keep a boat to one feed in each direction.

## Before and after

These are fresh stories from seed 53,000,000, with 6 to 58 boats. The later build also has [the wider margin](198-one-margin-for-every-cap.md), and still had the three changes above that were undone. Times are geometric means, with 10 s added to each settling time and 1 s to each rollback's.

| Stories | Seconds to settle | Seconds to hear a rollback | Over the cap | Settled late |
|---|--:|--:|--:|--:|
| 600 on a capped channel | 43.2 → 43.0 | 2.51 → 2.48 | 3 → 2 | 2 → 2 |
| 300 on a channel with no cap | 26.7 → 27.1 | 2.61 → 2.57 | | 2 → 3 |
| 180 on capped links | 32.8 → 32.9 | 3.14 → 3.20 | 0 → 0 | 0 → 0 |

The kept story 27021900 is now under its cap on all of 120 seeds, where one was over. That may be only the dice.

The kept backlog 1003102, which has no cap, settles about a tenth later: 1.12 and 1.11 times on two sets of ten seeds. Five groups of the changes, each alone, gave 0.98 to 1.02, so we did not find the cause.

**The cap still does not always hold.** Seeds 53021721 and 53022217 reached 41.1% under 0.4 and 22.1% under 0.2, and we did not trace them. Before, three other seeds were over, by up to 51.7% under 0.4.
Two schedules that are sensed before they are heard still break it too.

On one seed the main job then took 799, 859, 936 and 766 s on the archipelago, the waterways, the outposts and the marina. The old code's runs on that seed were cut short, so this shows only that nothing broke.
