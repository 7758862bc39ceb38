# 266. Summaries of rollbacks return

## The problem

0.2.0 dropped the signed summary, and sent old rollbacks in turn. A boat that cannot transmit then ran a rolled-back
version for minutes beside neighbours that knew. That was simpler, and wrong.

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| More rollbacks in each hello | Forty take over two frames. |
| An unsigned list, which only bars a move | It cannot revert a boat, and a liar could hold back a fleet. |
| The summary as a record | It would change the digest, so stations on 0.2.0 would never agree with the rest. |
| **A signed summary as a new message** | Those stations skip it, and already heed a stored one. |

## What differs from 0.1.0

- A station passes a summary on only if it holds every rollback in it. A thief's therefore stops at the thief's
  neighbours, and shore needs no alert for a fleet that reverts with no record.
  [358](358-a-summary-spreads-as-a-rollback-does.md) has since changed that.
- Shore signs none for a fleet's first rollback, which hellos carry themselves. It signs ten seconds after a rollback, so
  that the two never compete for the signer.
- A rotation of the rollout key still ends a summary. A mute boat whose only proof that was may run the version until it
  hears the next one. 0.1.0 also dropped the stages of such a version, which we have not brought back.

## A test that passed by luck

`a_cap_holds_in_a_crowd::as_it_repeats_a_rollback_on_links` failed after these changes. It has one rollback, and so no
summary. Of shifts 0 to 15 it fails 0, 2 and 9, and on c835775c it fails 6, 11 and 13. In the two failures that we read, the
cap held, and the rollback was late or missing at some boat. That fault is open.
