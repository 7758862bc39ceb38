# An order is decided against the log that it will follow

## The problem

Independent checks of 0.4.0 showed three ways past the rule of two people, with no fault or only a brief one
([27.1](bugs/27.1-a-publisher-widens-an-approved-rollout.md), [27.2](bugs/27.2-a-publisher-resumes-anothers-pause.md),
[27.6](bugs/27.6-an-imported-stage-passes-the-rule.md)). They had two causes. An order was checked against a state that
lacked the entries before it. And each rule kept its own list of the orders that it bound, whose default was to allow.

## Which state an order is checked against

These were weighed by reading. Only the last was built.

| Option | For | Against |
|---|---|---|
| Check again as the entry is applied | No order waits | The caller has been told yes by then, and the rule would have to be a pure function of the log, which has neither the roster nor the signed stages. |
| Check against a second state that has the entries in flight | No order waits | A save can be refused, and every order that was decided on top of it must then be taken back. Two states double the ways to read the wrong one. |
| Make `Begin` wait, as it did behind a stage | It is three lines | That is how the fault arose. The tokens' names and their limit had it too. |
| Decide nothing while an entry is being saved | One rule, and the one that several shores already had by compare-and-swap | Orders queue behind a slow disk. |

A rollback, a revocation and a pause do not wait. None can do harm on any state, and each is most wanted when the disk
hangs. A pause that overtakes a waiting resume or beginning refuses that order, as it already did at several shores.

The wait is for entries, and not for the node's `is_saving`, which also covers the chunks of a delta. With that, a hold
would have had to find a gap in an upload of 600 MB. An order that is no stage also passes a stage that waits for a boat's
echo, since that can take a minute.

The first build also waited behind a stage of shore's own, and an existing test failed: a new plan must stop such a stage
while it is on its way to the disk. That entry is conditional, and whatever comes next makes it void. So it is not part of the
log that the order will follow, and nothing waits for it. That was not enough, since the verdict behind the stage is saved
by the same write, and the order does wait for that. So an order makes the stage void as soon as it begins to wait.

## One table of kinds

`orders/kinds.rs` says of each kind who may give it, what the rule of two people asks of it, what it waits for, whether it
needs a checkpoint, and whether it is signed again after a rotation. The first sketch had one table for orders and another
for entries. Those could disagree, so both now map to one kind, with no wildcard.

## One gate for stages

Stages came by five paths: an order, the plan, the end of a holdback, a repeat after a rotation, and an import. The last had
its check in the daemon, against a copied flag. All five now call `check_may_stage` with their source, just before the entry
is made.

A type that only the gate can make was considered, so that nothing could sign a stage without it. But an imported stage is
signed already, and reaches the log through the node, which knows nothing of shore's types. The type would have guarded only
the paths that were not at fault.

A bundle's stages are handed in apart from its other records, because a rollback in the same file must not wait for their
turn. This also closed a gap that no check had shown: the node takes any part with an amendment as urgent, even a known one,
so in a fleet that had ever revoked a boat, imported stages waited for no majority.
