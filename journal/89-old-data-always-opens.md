# Old data always opens

**The problem.** The test vectors held the bytes of single statements and of one small data folder. Nothing held what a fleet really leaves on disk: a second place, a backup, an audit log with its archive, or a fleet's folder after a rotation.
Several formats were about to change, and a note that could not be decoded vanished without a word.

## The fixtures

| Option | Outcome |
|---|---|
| Build the old program in each test run, and use it afresh | A run takes 93 s, after a build. It also gives different bytes each time, so a failure could not be replayed. This is kept for the air, where there is no other way. |
| Commit the folders as they are | Git keeps neither empty folders nor times, and 0.1.0 knew a second place by the time of its charter. The logs are megabytes of zeros. |
| **Commit one archive, with the script that made it** (chosen) | 298 kB. It includes the old program's own `status --json` for each station, so the tests compare with its answers, and not with what we believe they were. |

The script's first run never ended. One boat was enrolled only to be revoked and never started, and 0.1.0 waits for such a boat at 100%.

The fixtures found a fault at once. A boat that was enrolled after a revocation was told by `doctor` that it was itself revoked, by 0.1.0 too, because its folder is made before the amendment that enrols it. A boat whose number the envelopes of the frame key have not reached now counts as waiting.

## Convert in memory

| Option | Outcome |
|---|---|
| Rewrite each file at the first start, behind a version marker | It needs free space, a journal for a power cut, and a second way to run for a disk that is read-only. That second way is the next option, so both would have to exist. |
| **Convert each thing as it is read, and rewrite nothing** (chosen) | There is no migration to cut short. The cost is that `migrate` can never drop a format. |

The tests still kill a boat and shore at each write of their first start, and start them with every write refused. That found one fault. A disk that answered a sync with "no space" kept a boat from loading the model that `current` already led to,
though the same was allowed on a read-only disk. Both are now allowed.

## A format from the future

A number in a file was the first idea. One flipped bit turns 2 into 3, and the boat would then refuse its own folder for good. The marker is an empty file instead, `format-N`, and a folder that has none is readable.
So this release writes no marker at all, and a later one need write it only when it stores something that would be misread. That is also what a program in a fallback slot needs.

The check comes before the charter is looked for. Otherwise a later format that moved the charter would look like an empty folder, and a boat would found it anew.

## On the air

`verify/upgrade/check.py` leaves two boats on 0.1.0, one beside the new shore and one behind an upgraded relay, with a third, upgraded, behind that. All three left a rolled-back version within 8.2 s of the order,
and within 8.4 s of a start when the old ones had been off. The limit is 30 s.
With a new kind of stage on the air, which the old boats drop, the two figures were 0.2 s and 18.1 s. That is one run of each, and we have not looked into why they moved.

Route adverts with no proof were heeded for the sake of earlier programs, while no neighbour sent a proven one. They are now dropped. Several tests had relied on that allowance without saying so, and their bench now proves its adverts.
