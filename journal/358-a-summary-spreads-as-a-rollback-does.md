# 358. A summary spreads as a rollback does

## The problem

[266](266-summaries-of-rollbacks-return.md) let a station pass a summary on only if it held every rollback in it. That kept a
thief's summary from reverting a fleet behind shore's back. But an honest boat that had overheard one hello reverted, and
left the boat beside it on the rolled-back version (bug 2.53).

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Pass on the latest summary, whatever the records say | A thief could claim the highest edition, and hide all of shore's. |
| Pass on what is obeyed, and let shore go on ignoring it | A fleet could revert with no record, no audit entry and no alert. |
| Let shore obey a summary as a boat does | Boats on 0.2.0 take none from the air, so they would never revert. |
| **Pass on what is obeyed, and let shore sign the missing record** | Chosen. |

A boat sends the summary that it obeys only while it lacks one of its records. Shore waits ten seconds for the record, and
then signs it and treats it as a rollback from sea. The summary bears the rollout key's signature, so shore grants nothing
that the signer could not have ordered.

## The cost

A thief with the rollout key can revert the fleet with one summary, where it took one rollback for each version.
