# 530. Which of two holds came first

## The problem

Shore [gives a hold again](410-a-hold-is-a-length-of-time.md) when it hears of a higher number that its log lacks. It took every
such number for that of an earlier, lost order. But a shore that was frozen, or had lost its radio, may have been replaced
meanwhile. It woke, heard of its replacement's `hold 6h`, and gave its own old `hold 0s` again over that.

The two histories bring the same messages: an order of this run that the boat has not confirmed, and then a higher number.

## What can tell them apart

| Evidence | Why it was taken or left |
|---|---|
| A gap in the monotonic clock | A paused virtual machine has none, and nor has a shore whose radio was dead. |
| The numbers of lists or checkpoints | They order only what has met. A shore hears the other's only if that is higher, in both histories. |
| Never give an order again | A restored shore's hold would not reach a boat that was away, which reopens [12.151](bugs/12.151-a-holds-number-is-used-twice.md). |
| **A boat kept the checkpoint of the order** | Taken. That boat then held no later one, so the order was the fleet's last word. It needs no clock. |
| **Shore knew that it was restored** | Taken. It then expects earlier orders that it lacks. |
| **The number is a date that has passed** | Taken, as a reason to hold back and never to act. A number is at least its order's date, so it may be from after shore's own. |
| **The order ends a hold** | Taken likewise. A wrong guess would otherwise free a boat in silence. |

`numbers.rs` has the rule as a table. Where shore holds back wrongly, the order stays unconfirmed in `status`, `hold --wait` does
not succeed, and the operator's next order passes the number. Where it acted wrongly, a confirmed hold was lost unseen.

We first meant to go by the date alone. An existing test refused that: a restored shore must pass a number that was 500 s ahead,
though it hears of it only after 600 s.

**A second way to the same end.** Shore ends a hold whose time is up, if the boat's report names no higher number. After a freeze that
report is old, and once the operator has given any other order, the end's number passes the replacement's. A report now counts
only if it came after shore heard of the loss.

**What is left.** Shore still gives the order again if no boat had kept its checkpoint, and either shore was catching up after a
restore, or the order had a length and shore's clock stopped with it.

## A lost order with the same number

An image of shore can give its next order the number of one that it has lost. A boat that names that number then seemed to confirm the new order, if the checkpoint
that showed the loss named a still higher number, or if the boat had reported before the image was taken. To give the order again would override a replacement's, as
above. So shore only stops calling it confirmed, unless a boat had kept its checkpoint, and the operator's next order passes the number.

## An order keeps its number in the view

The command of 0.3.0 waits for a report that names its order's number, and takes any higher number for a later order. Shore's own
end of a short hold has one, so `hold 3s --wait` exited with 8. Not ending an unconfirmed hold would not do, since a boat can confirm
both numbers between two looks. So the view now speaks only in the operator's numbers, and `again_as` has the one on the air. The
present command needs no rule for repeats any more.
