# 318. What an older program leaves, and what it must be left

## The problem

A boat at sea keeps the package of 0.2.0, whose daemon runs between ours. We had given four things a second copy or a new
form, and an independent check then broke each with that daemon or its launcher (bugs 2.40 to 2.42, and 4.43). In each
case we had asked whether the old program can read our files. We had not asked what it fails to do with them.

## A rollback that only a summary proves

| Option | Why, or why not |
|---|---|
| No look back while a summary is the only proof | It leaves a deaf boat deaf, and three crashes or a rollback of the program also lead to the old daemon. |
| Keep the old daemon held | A hold ends with a reboot there, and would bar good versions. |
| Mark the release `Failed` in the usual way | A try that is still ending writes over the mark, and an old `retry` lifts it. |
| **A mark with a serial number out of reach, which we ignore** | Chosen. It races with nothing, and the node does not know of it. |

## Who wrote last

A serial number orders two copies only if every writer keeps it. We first guessed from the contents: a missing
`slots.json` was a reset if a kept release was still there. A folder that refills by radio defeats that guess.

The question is about the folder, so the answer is now a file in it. `slots.saved` goes when the folder is emptied or put
back, and survives the old launcher. `hold.timed.draft` is the opposite: the old program removes it. Each is empty, and if
either is lost, the boat falls back on the second copy or the wall clock.
