# 410. A hold is a length of time

## The problem

A hold was a date: the reading of shore's clock at the order, and a length. Each run of shore started that clock from the
wall, and every boat shortened its hold by the clock in shore's lists. So a lone shore that restarted a day fast ended a
confirmed hold of six hours within seconds. The holdback ended in the same way.

[One clock for all shores](283-one-clock-for-all-shores.md) and [its mending](bugs/13.40-a-mended-clock-ends-later-holds.md)
had each closed one story. Neither could close the cause, since no station can tell a fast clock from a long outage.

## The design

Nobody asks what time it is. Each observer counts on its own monotonic clock, from when it first sees the order.

- Shore lists the seconds that are left, with `since` at its maximum. Boats of every release already read that as "never
  shorten", so none needs an upgrade.
- Shore saves its counts every 10 s, and tells the other shores. Every count is a lower bound of the true time, so the
  higher of two wins, and a lost one is harmless.
- When its count ends, shore enters a hold of no length. That frees a boat which was off, as the list's clock used to.
- After a rotation a boat takes any order, so shore lists only holds that were entered under the keys in force. It enters
  the others again, which needs a majority. That closes [21.151](bugs/21.151-a-cut-off-shores-old-order.md).
- A new order passes any number that a checkpoint or one of its boats has named, however far ahead of the clock. If shore
  hears of it late, it gives the order again. That closes [12.151](bugs/12.151-a-holds-number-is-used-twice.md).

## Where the count is kept

Only the last was built.

| Option | Why not |
|---|---|
| A new kind of entry in the log | A shore on 0.3.0 pauses the rollout at a kind that it cannot read. And at one entry in 10 s, a day's holdback would be 8,640 entries, or 17 volumes of the audit log. |
| Entries at doubling intervals | A restart loses up to half of its run, which is far more than the downtime. |
| Nowhere, as with a lease in memory | A shore that restarts daily would never end a holdback. |
| The clock in the last list that the boats hold | It is put forward by stages and by other shores, so it is no lower bound. |
| **A small file at each shore, with the beginning and the end in the log** | Chosen. |

## What we first got wrong

- **We meant to delete the rule about backups.** It has to stay. An order that shore enters by itself gets a new number,
  so the end of a backup's hold would end a later hold that the backup lacks. Such an order therefore goes only to boats
  that have reported no higher number. An end also takes the log's very next number, and not the clock's.
- **"Give the holds again on hearing a higher number" is unsafe as it stands.** A copy of a running shore's memory has
  `hold 0s`, hears of the lost `hold 6h`, and would give the first again over the second. So only an order of this run is
  given again, and only if the boat's first report of this run is what outnumbers it, or once if the boat has not reported.
- **The lesser of the count and the wall clock's figure hides a standing hold** when the clock is fast by more than is
  left. `status` now drops the wall's figure if the boat was still held after that had run out.
- **An order for every track cannot simply be repeated,** since that would replace a later one for a single track.
  It is repeated for each track where it is still the latest.
- **Counting old holds from their full length** would revive each that had ended within 30 days. A hold that an earlier
  release entered is read by its date once, at the first start, and entered again with what is left.
- The seconds left made each list differ from the last, which would have ended their backing off. Lists are now compared
  by their orders.

## A burst of holds

After 523 holds for absent boats, a hold for a boat beside shore went unconfirmed for 90 s. An order counted as new while
its number was near the clock, and a burst put them all ahead of it. Newness now comes from the count. Half of a list's
room goes to boats in contact and to the newest orders, and the rest goes round. In the test, with 199 holds waiting, a new
one is listed within 2 s, and that of a boat which returns within 11 s. A full round of absent boats takes twice as long.

## What it costs

| Case | Cost |
|---|---|
| Every shore is down | A holdback, and a hold that is heard afterwards, last longer by that time, and by up to 10 s for each restart. |
| A lone shore loses `data/`, or is restored | Its counts begin again. A boat that has the hold keeps its own count. |
| The first start after the upgrade | A holdback that is under way begins again. A clock that is wrong at that very start still ends the old release's holds. |
| A hold runs out | The audit log gains an entry, and each of its boats sends one more report. |
| Shores' clocks differ | Stages are dated by the one that is furthest ahead. |
| A captured boat names a huge number | Numbers go on from there. Above the last 268 million, it can waste only 4,096 at a time. |

## How it is tested

`a_hold_is_a_length_of_time.rs` plays each story above in virtual time. The swarm now draws holds, holdbacks and jumps of
each shore's clock, with and without a restart, and `checker/holds.rs` finds any that ends early.

Of 240 mixed seeds from 3000000000, 122 drew holds and 127 gave shore a wall clock. None ended a hold or a holdback
early. One settled late, as it was already known to. In a first run, ten more failed because the lab took shore's own
entries for orders that had been refused. The checker has been seen to fail on made-up histories, but the swarm has not
been played against the old design.

The swarm's stories for several shores stage no version to every boat until the faults are over, so they have no holdback.
