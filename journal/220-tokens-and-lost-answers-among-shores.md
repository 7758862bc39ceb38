# Tokens and lost answers among several shores

## Tokens are orders

Making and revoking a token are entries in shore's log, so they reach the second place, backups and etcd with no code of their own. The log holds a plain hash, which is enough for a secret of 256 random bits.

A shore that is cut off from etcd cannot know whether a token has been revoked.

| Such a shore could | Result |
|---|---|
| Refuse all tokens, at once or after a time | Nobody could roll back from elsewhere, just when the coast is in trouble. |
| **Honour the tokens that it knows** | A token that was revoked elsewhere can look and roll back there. Every other order needs the majority anyway. |

A rollback cannot be undone, so the operator must be able to close that gap. A revocation therefore takes effect with no majority, as a rollback does, and `token revoke` names the shores that are out of touch.
Revocations merge by union with any snapshot, so one that comes late still counts. An order that waits for etcd has its token checked again when its turn comes, since the read that lets it go on may bring the revocation.

## An answer that is lost

| Option | Result |
|---|---|
| Send the order to the next shore | A second `promote` signs one stage more. |
| Give each order a key, and keep the keys in the log | This is right, but it adds a table to every snapshot, and exit code 7 is still needed if no shore answers. Not built. |
| **Never repeat an order, and ask a harmless question first** | A shore that was already down gets no order. Only a failure during the order gives exit code 7. |

The question costs one round trip for each request. Its answer also says whether the shore has a majority, so the client passes over one that could only refuse, and `rollout --wait` moves on with no code of its own.
Questions and rollbacks are repeated, since that changes nothing. A test drops the answers of one shore once it has obeyed: `promote` exits with 7 and signs one stage, and `rollback` exits with 0.
