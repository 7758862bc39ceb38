# 283. One clock for all shores

## The problem

Holds, stages and lists are dated by a count of seconds that each run started from its own wall clock, and all shores went by the one that was furthest ahead. So [one fast clock ended every hold](bugs/13.2-a-fast-clock-ends-every-hold.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Followers set their clocks from the leader's lists, in both directions. | The latest list can be ten minutes old. And when the leader itself restarts with a wrong clock, it takes orders before there is another. |
| Alert when the clocks differ. | The hold ends all the same. |
| Go by the median. | Two shores have none, and two wrong clocks outvote the one that dated the hold. |
| **Go by the clock that has run longest.** | Chosen. |

It does not matter whether the count is the true time, only that it never jumps. Each shore sends its reading with every hello, with the run that started that clock and its age. A shore takes on an older clock, and its age too,
so the clock outlives the shore that started it. Readings of one origin are never compared again, so a message that was delayed cannot set a running clock back. A difference of up to three seconds is left alone.

## What is left

A shore that starts with no link to another has only its wall clock, like a lone shore. If it then signs a stage or a list with a fast clock, holds end early. Nothing at that shore can tell a wrong clock from a long outage.
Shores on 0.2.0 send no readings.

[Entry 410](410-a-hold-is-a-length-of-time.md) has since replaced this design.
