# Bounds on the worst run

**The problem.** Four tests judge a mean over seeds, since a single run crosses their limits by chance. A review said that nothing bounded their worst run. That was true of one, and partly true of two.

| Test | Its worst run was bounded | Now |
|---|---|---|
| A lone link; a radio that is faster than it says | In two parts: the transfer at 1.15 times the limit, and the wait for the manifest at 10 s | The whole run is also bounded, at 1.3 times the limit |
| A crowd's reports | At 1.5 times the limit | Unchanged |
| The bytes of a rolled-back version | Only by the fleet's settling in 30 s | At 20 s after the boats meet, where the mean has 10 s |

We first put the last bound at 10 s, the mean's own limit. It failed at once, and the cause was real: a change to inventories had doubled the mean, within its limit ([93](93-one-way-for-rollbacks.md)). With that mended, one seed in 100 is still over 10 s, at 15.3 s,
and two were before. A bound of 10 s on nine seeds would then fail after one change of the dice in eleven. A whole-run bound of 1.15 on the lone link passes today, but an earlier count had it fail after one change in thirty.
