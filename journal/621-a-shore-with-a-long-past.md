# 621. A shore with a long past

## The problem

Shore's work grew with boats times rollbacks. With 10,000 and 300, a status was 14.5 MB, and an idle shore made one every second for a dashboard that nobody had open.
A rollback by the API had once taken 24 s beside 50 polling clients, which we had put down to a starved computer. That guess was wrong. On eight cores that no compiler
used, all three such rollbacks failed.

## The figures

`bench/long_life.py` gave these, on a computer that was otherwise busy. One boat runs, shore has a command for notifications, and each client has its own token.
The first column is a release build, and the others are dev builds, which encode and decode more slowly. So the table understates the gains.

| | Before | With the first three changes, two runs | With all four |
|---|--:|--:|--:|
| An idle shore's use of a core | 36% | 14%, 15% | 5% |
| `status`, in seconds | 0.35 | 0.65, 0.43 | 0.43 |
| `status --json`, in MB | 14.5 | 4.2, 4.3 | 4.3 |
| Seconds until a boat hears a rollback by the API | 0.5 to 0.8 | 0.8 to 0.9 | 0.8 to 1.1 |
| The same beside 50 clients | All three failed, after 10 to 28 s | 0.7 to 1.5 | 1.3 to 1.6 |
| `status` at shore, beside those clients | 15 | 0.66, 0.46 | 0.62 |

The 8 s that `status` was first seen to take did not show on these cores. We did not time the first three changes apart. The first alone accounts for the size.

## The changes

**A boat's row names few versions.** It listed every rollback that the boat could ever have got. Every reader wants only the latest rollbacks, or whether the boat may run any
forbidden version, and which is the newest. So the row has those, and the oldest. A boat that has spoken since the last rollback is looked at only from its own version upwards.

| Option | Why it was not taken |
|---|---|
| Shorten the rows only for the daemon's own threads | Shore would still work them all out on its protocol loop, and the API would still send them. |
| Send ranges of versions | Rolled-back versions are not consecutive, and the commands of 0.3.0 would read no boat as unreverted. |

Our first rows lacked the oldest version. A test that a boat stays listed for a rollback, after 77 later ones, refused that. A script can still no longer ask a row about a version in between.

**Snapshots are taken on request.** An open dashboard keeps them coming once a second, so it never waits. A scrape gets one of its own, which is also fresher than before.

**The loop answers one status a turn, and polls wait for everything else.** It had built a view for every waiting client before it read the next order, and the 50 threads that
encoded those views then took all the cores. A poll is a status that comes with a token and has patience, which a rollback's questions never have. After each, the loop rests from
polls for six times as long as the answer took. We guessed that factor, as about what the asker's threads spend.

| Option | Why it was not taken |
|---|---|
| One view for all who wait | To copy a view costs about as much as to make it, and each must still be encoded. |
| A limit on all tokens together, in the web server | A question that waits for etcd would hold a place and use no processor. |
| Serve `/v1/status` from the snapshot | A status must show every order that was confirmed before it was asked for. |

The cost falls on the clients that poll. They share a few answers a second in a fleet of 10,000, and an operator's `status --shore` takes its turn among them. In a small fleet the rest is a few milliseconds.

**Notifications get the status with no encoding.** A profile of the idle shore showed that 12 of its 14 points were the trip of one status through the control socket, every two seconds.

## What was not measured

All but one of the 10,000 boats are silent here. A boat that has reported makes a longer row. On a track with labels, shore still looks at every rollback for each boat that only relays it.
