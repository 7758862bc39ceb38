# 811. Snapshots of an earlier release

## The problem

While shores are upgraded, an older one may begin a volume of the shared log. Its snapshot lacks every part of the state that it does
not know, and the newer shores took it whole. Release 0.4.0 had mended that for the rule of two people, and missed it for clones.

## The options

| Option | Outcome |
|---|---|
| Merge each new part by hand | That is what failed: nothing forces the question, and a new field may lie inside an old part. |
| Have the writer list its parts | The releases that matter have shipped, and list nothing. |
| Refuse an older shore's snapshot | A shore that was off while its entries were archived has nothing else. |
| **Keep one's own state if it sums up as many entries, and merge by hand only otherwise** | Built. |

The usual case then needs no knowledge of any part. For the other, `keep_what_it_lacks` names every field with no wildcard.

A newer shore that began from an older snapshot has the new parts, but empty, and its own snapshot would erase them elsewhere just
the same. So a state also says how many entries its new parts have missed, and the one that has missed fewer wins a tie.

## What is left

A newer shore that was off, and whose entries were archived meanwhile, lacks what those entries would have put in the new parts until
another newer shore writes a heading. One does so straight after any older heading that has lost something.

## New kinds

Release 0.4.0 hid its new kinds from 0.3.0 in fields that it reads itself, so a kind that 0.4.0 lacks cannot go there: it would make the
entry unreadable, which pauses the rollout. Each release needs a field of its own, and `log/stand_ins.rs` has both.
