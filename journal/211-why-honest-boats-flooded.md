# Why honest boats flooded their reports

**The problem.** At the end of each stage, some boats of an honest fleet flooded a report, which every other boat then repeats four times. In [a rollout to 2,500 boats](210-shore-paces-its-reports.md), 22 boats did so.
In the worst minute their floods took almost six times as much of the fleet's air as all relayed reports.

**The cause.** We first guessed that reports arrived too old to count, so that their boats stayed on shore's list. That was wrong. We printed the lists that a sample of flooders had heard, and nearly all looked like this:

| Second | What happened |
|--:|---|
| 879 | The list awaits the boat. It plans a routine report, and will wait 75 s before it floods. |
| 899 | The list also polls the boat, as one of the 20 that have been unheard for longest. Its answer is urgent, and urgent reports wait only 20 s. |
| 899 | Those 20 s are counted from second 879. So the boat floods in the same second as it answers. |

**The change.** The shorter wait now counts from the first urgent answer. It restarts once at most, so repeated polls cannot put a flood off for ever. An alarm does not restart it, so a recall is no slower.

There were two smaller causes.

- A boat whose alarm had ended waited up to two minutes to say so, but flooded after 75 s. A boat that the list shows as unhealthy now has the shortest period.
- Shore signs one page of its list every 10 s, so among 10,000 boats a receipt can take longer than the 20 s that an alarm waits for it. The wait now grows by 10 s for each further page.
  We read this one from the code. It delays an alarm that a captured relay has dropped by 20 s in such a fleet, and not at all in a fleet of one page.

**Pacing added a cause of its own.** A crowd of 600 behind one relay hears shore's first list at once, but can take 40 s to find its way to shore. Its reports then queued for 23 s at shore's new pace, and the last boats flooded at 75 s.
The allowance for that queue, 75 ms for each awaited boat, used to count only where it exceeded the usual wait. It is now added to that wait. Alarms and urgent reports do not queue, and their waits are unchanged.

**Measured** on 2,500 boats, with the studied seed and a fresh one, over whole rollouts. Before, floods took 214 and 182 s of the fleet's air in the minute that ended the second stage. With the changes, neither run had any flood.
