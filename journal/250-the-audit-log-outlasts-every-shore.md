# The audit log outlasts every shore

## The problem

An [independent check](checks.md) replaced one of three shores, and found that its audit log began at entry 455. Replacing every shore in turn would have lost the earlier entries for good.

A shore keeps its newest two volumes in its log, and moves older ones to files in `data/audit/`. Shores kept their logs equal through etcd, and nothing kept those files equal.

## A wrong guess

The manual said that a new shore gets none of the old volumes, and we believed that. But when we watched the old program replace a shore, it wrote volume 1 again, with the same hash as before. Nothing trims etcd's log, so a new shore reads all of it and archives it.

The old program does lose the volumes once etcd has been emptied, because the shores refill it only from their logs. By the same reasoning it loses those that a lone shore archived before it became one of several. We did not find out why the check's shore lacked its volume. So we wanted a fix that does not depend on the cause.

## The options

Only the last was built, so there are no figures for the others.

| Option | For | Against |
|---|---|---|
| Never archive at one of several shores | No new code | Memory would grow without bound, and a lone shore's old volumes would still stay behind. |
| Put archived entries back into etcd's log | Uses the rule that exists | An archived line lacks the term that orders it, so it cannot become an entry again. |
| Keep the files in etcd under keys of their own | Works while the other shores are down | A volume can exceed etcd's limit on a request, and etcd would need its own retention. |
| Copy the files over the backhaul | Mends a missing file whatever the cause | Needs another shore to be up. |

Every ten seconds, and when a shore connects, each shore tells the others the names of its files. A shore that has a further file sends it, in pieces of 16 KB that a rollback can overtake. A file's name holds its hash, so the receiver checks it. The receiver then archives it in the usual way, which drops any line that it already has and obeys `disk.audit_volumes`. Nothing is acknowledged, since the next request repeats what was lost.

Nothing is sent until the log has a second volume, so the simulator's short stories are unchanged. The fix adds about 150 lines to `shore`.

## The result

`the_archived_volumes_outlast_etcd_and_every_shore` gives 1,600 orders to two real shores, empties etcd, and replaces both shores in turn. Each new shore must end with exactly the archived lines that there were. With the old program, the first new shore still lacked them after 120 s.

Status does not show whether the copying has ended. An operator should see that the new shore's `data/audit/` has filled before replacing the next shore. A file that rots on one shore is not sent on, and is not fetched again until it is removed.
