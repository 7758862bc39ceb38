# 302. One gate for being current

## The problem

Five places guessed whether shore was up to date, each by the lack of some error: `restored`, `recovered`, `log_error`, two seconds of waiting, and "the log is complete". The guesses were in the commands, so the API had none.
Independent checks found a [reused number](bugs/12.2-the-api-publishes-at-a-restored-shore.md), a [withdrawn release](bugs/12.4-an-old-export-withdraws-a-release.md) and [false answers](bugs/12.8-a-wait-says-done-at-a-cut-off-shore.md).

## The design

`shore/proof.rs` answers one question, with an `Unproven` or nothing. The desk asks it before each stage, retry and new release, the rollout before its own stages, and every status carries the answer as `may_be_old`.
[303](303-when-a-restore-has-caught-up.md) and [304](304-a-seal-on-the-shared-log.md) have two of the proofs. The third is a read of etcd that began after the request.

| Option for that read | Why not |
|---|---|
| Show the age of the last read, and let each command compare. | Each interface can forget it again. |
| A new request that waits for a read. | A shore on 0.2.0 refuses it, and the dashboard would stay wrong for 8 s. |
| **The daemon holds every status until the read, or for 2 s.** | Chosen, and the only one built. |

A call says how patient it is. `rollback` waits for nothing, and `publish`, `export` and `backup` wait as long as an order. On one loaded computer, `status` took 25 ms at such a shore, and 13 ms at one on 0.2.0 beside it (50 calls each).

## The mark on an export

An export from a cut-off shore may be the only way to carry a rollback to an island, so it must still be made, and a boat's packaged command must read it. That command refuses any new label or kind of entry.
We first thought of writing one record twice, but an export can have none. The mark is instead the lack of the charter. Every release imports such a bundle, and none signs by it, which we tried with 0.2.0.
The price was that it was imported as any other bundle is, and that cost rollbacks. So we went back to the first thought: see [12.21](bugs/12.21-a-cut-off-shores-export-is-refused.md).

The API's two routes for exports refuse instead, since nobody would see a warning there.

## What went wrong

The first version answered as soon as any read had come, even of an empty log. `publish` would then have been refused in the second before the first shore fills etcd, where an order waits.
