# What shore owes is worked out at every look

## The problem

Independent checks found that shore forgot a [recall](bugs/9.1-a-restart-forgets-a-recall.md), and the entries for a
[withdrawal](bugs/9.2-a-withdrawal-is-never-entered.md) and a [rollback](bugs/9.3-a-restart-drops-an-entry.md). Each duty
was noticed once, as it arose, and then kept in memory.

## The options

| Option | For | Against |
|---|---|---|
| Save a list of duties | One mechanism | It is a second truth beside the log, another shore cannot read it, and a crash can come before it is saved. |
| Enter each duty in the log | Every shore reads it | It needs new kinds of entry, which pause the rollout at a shore that is not yet upgraded. |
| Work each duty out from the log and the ledger | Nothing new is stored | It is work at every look. |

We built only the last. A duty is a difference between the log and the ledger, and doing it removes the difference.

| The log says | The ledger says | Shore owes |
|---|---|---|
| A release is sick | It is live | Its rollback |
| A release was staged before a rotation | It is gone | The entry `withdrawn` |
| A release is live | It is rolled back | The entry `rolled_back` |
| Nothing of a record, which etcd lacks too | It has the record | The record's entry |

Memory only keeps shore from doing a thing twice while the first is on its way to the disk.

## What stays open

One of several shores enters a manifest before a second shore holds its delta. If that shore is lost at that moment, and
the model is not published again, the number is used up. `publish` has confirmed nothing by then. Reversing the order needs
a message that offers a manifest without putting it in the ledger, which the released shores cannot decode, and a place
for the chunks of a release that may lose its race for the number. We read the code for it, and did not attempt it.
`a_number_is_taken_only_once_a_second_shore_holds_the_delta` is expected to fail.
