# 258: an all-clear needs the boat's own word

## The problem

Two false all-clears had been mended one by one, and independent checks then found five more. `status` worked out who had
reverted from a wall clock, today's labels, the stages that still stood and the last 16 rollbacks. Any of those could be
wrong or missing, and each gap read as good news.

## The rule

Shore decides in `shore/reverts.rs`, and the commands, the API, the metrics, the notifications and the page only show the
result. The view lists what a boat *has left*, and not what it has yet to leave, so a missing field clears nobody.

A boat is exposed to a forbidden version if a stage included it, or may have, while it ran the track. It is clear if its
latest report that names a model is known to be from this run of shore, and either:

- it runs a newer version, or
- it runs an older one, takes no forbidden version for the newest, and spoke after the rollback.

A report names no rollback, and its format must stay as it is for the boats at sea. So "after the rollback" has two proofs.
Within one start, the boat named the version and then took an older one for the newest, which only a rollback or a
withdrawal brings about. Or the report names a list that was signed after this shore had the rollback.

## What else was considered

| Option | Why not |
|---|---|
| The list alone | A boat reverts within a second, before the next list. Every boat would have to report twice after every recall, when the air is most needed. |
| The dropped version alone | A boat that heard the release and its rollback together never names it, and would stay listed for good. |
| Waiting for the heartbeat | A list and a heartbeat can each take ten minutes, and the notification comes after 15. So shore asks such boats, five seconds after the rollback. |
| A new field in reports | Relays and shores on 0.2.0 would refuse the report. |

## What it does not prove

A later list shows that the boat spoke after shore had the rollback, and not that the boat has it. A boat could hear a list,
then the stage from a stale neighbour, and not the rollback. It is listed again at its next report. A shore that is not in
charge dates a list by when it heard it, which is later than its signing.
