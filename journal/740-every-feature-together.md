# 740. Every feature together

## The problem

The swarm drew further radios, gates, `may_switch`, two people and old images of shore only in ranges of their own, so no story crossed, say, a second
radio with a restored shore under the rule of two people. The seeds from 10000000000 now may draw any of them with any other, and are the default.
Each feature has dice of its own, so no earlier seed's story changed. A long history behind a gateway still has only its own range.

Two faults of the stories came to light, and are mended only in the new range:

- **No story had ever held boats back.** They asked for 25%, and shore refuses over 20%. The swarm ignores every refusal, so nothing showed it.
- A wiped shore waits for most of its roster, and the story gives `vouch` if half of that is captured. It forgot the clone's spare hull, which never speaks. That
  is all that was wrong in seed 300000280, which passes with a `vouch`.

## A hold that ends on a full disk (seed 5100000066)

A held boat starts on no higher version than the one that its hold began on, since an old copy of its data folder may name a load that it had fallen past. But a full
disk takes the mark of a load, for which the log keeps room, and refuses the hold's end, whose files are replaced whole. So a boat that switched after
its hold, and then restarted, found a hold with time left and stepped back. With a hold of hours it could stay there until it heard shore. Release 0.3.0 passes this story.

Our first guess was the service record, because the story also had a clone. Dropping events by halves left the hold, the full disk and the restart.

| Option | Why it was taken or left |
|---|---|
| Switch only once the hold's end is saved | A boat with a full disk would then never leave a hold. |
| Give the hold's end a place in the second place's reserve | That room is for rollbacks, and a boat may have no second place. |
| **A folder that has the hold, and a newer plain load, made that load later** | Taken. When a folder saves a hold, it has passed over every newer version. It needs no new write. |

An old folder gets the hold and those marks in two writes at its first start, so a crash between them can let it start on the newer version. The crew's hold keeps the old rule,
since it is also carried into a folder that comes back, before any mark is written there. It matters only after a reboot, when the boot clock no longer says that it has ended.

## What else the seeds showed

| Seed | What happened | State |
|---|---|---|
| 5100000072 | Most of the six honest boats were held, so two captured ones were most of the rest, and recalled a good release. | Open. Counting held boats, up to three accusers, passes the seed. But two sick boats would then stay sick for a whole hold, and the random stories showed no difference by which to weigh that. |
| 500000099 | A greedy captured boat on links with a cap of 0.4 made the fleet settle in 4,418 s. Without it that takes 288 s, and without the orders or the other traffic about as long as with them. | Open. |
| 5100000481 | It settled in 3,453 s for 2,700, with two captured boats. | Not traced. |
| 10000000091 | A slow `activate` began 5 s before the boat heard a hold, and took 15 s. The checker allows 10 s for a switch that is under way. | The manual lets that switch finish. The checker is unchanged, so the seed fails. |
| 10000000162 | A wiped shore with a slow clock gave a cap, heard an older cap with a higher number, obeyed that for a second, and gave its own again. The checker counts that as an early end. | The cap never lapsed. The checker is unchanged, so the seed fails. |
| 10000002073 | Shore refused the last stage, which the story gives only once. It had restarted, and 2 minutes after the faults ended only one of the three boats that it needs had answered its roll call. The other 321 are behind a lone relay, at 1 Mbps. Shore signed stages again 200 s later, and no promise was broken. | Open. Why the answers were so slow is not traced. |

These are the runs. Those that were cut short have only a least count, which is the highest seed that printed anything.

| Seeds from | Played | Failed | The program |
|---|--:|--:|---|
| 5100000000 | 480 or more | 3 | Before these mends |
| 10000000000 | 160 or more | 2 | Before these mends |
| 10000001000 | 26 or more | 0 | With them |
| 10000002000 | 180 or more | 1 | With them |

So about one fresh story in 150 fails, and 5,000 in a row will not pass yet. A seed takes 4 to 7 core-seconds on average, and a crowd takes minutes.

## Fuzzing

The targets `entries`, `history` and `gate` are new. `air` now has a second radio, `disk` has the journal, the measurements and the checkpoint, and the new orders, routes, messages and config keys
have seeds. Each of the 16 targets ran for two minutes on one core, built at `opt-level = 1`. They found no fault in the program, and one overflow in the targets' own keys.
That is short: nine of them ran under 400 inputs a second.
