# 281. When a token is trusted

## The problem

A revoked token worked again in six ways: [10.1](bugs/10.1-a-late-revocation-is-lost.md) to [10.5](bugs/10.5-a-restore-revives-a-token.md). In most of them, shore took "I know of no revocation" for "there is none".

## Forgetting revocations

| Option | Why not |
|---|---|
| List every revoked hash for ever. | At 67 bytes each, a pipeline with a token for each job passes etcd's default limit on a request after about 23,000 jobs. |
| Believe only the newest snapshot. | It loses a token whose entry came late from the second place, and revives one whose revocation did. |
| A mark in time, below which unlisted tokens are dead. | It is safe with any clock, but loses such a late token too. |
| **For each term, the last entry that made a token.** | Chosen. A token at or before that mark, and not listed, is revoked. |

The rule works in both directions when two states merge. The last 256 revocations are still listed, because a revocation can arrive without the entry that made its token.
The marks are consulted only once that list is full, since a few stray entries in front of a snapshot do not know of every token before them. If a term has a hole, the rule can end a token wrongly. It cannot revive one.

## After a start or a restore

One of several shores takes no token until it has read a complete shared log. A lone shore has nothing to ask, so after a restore the operator must say.

That first rule was not enough. If etcd was emptied, a shore that had missed a revocation could start first, fill the log from its own disk, and believe it.
So if a log was filled with tokens, most shores must also have merged theirs into it. A shore has done so if it wrote a batch, or has stayed level with the log for three seconds.
Waiting for every shore would end the API for as long as one is broken.

Letting a doubted token still roll back was considered. A rollback is for good, so it is the most harmful thing that a stolen `release` token can do, and commands at shore need no token.
Only raising an alert was considered too, but a revoked admin token needs one second to make itself another.

A restore suspends tokens by a field of its entry, and not by its kind. Otherwise an upgrade would suspend the tokens of every shore with an old restore in its last thousand entries.

## What cannot be known

A running shore that is cut off from etcd and from every other shore cannot tell a revocation elsewhere from none. It keeps the tokens that it has seen confirmed, so that a pipeline can still roll back there,
and `token revoke` names it.

A revocation that only one of three shores has heard is unknown to the other two, if etcd is emptied while that shore is off. The token works until it has started.
