# B20: the Promote dialog acted on what was no longer so

**How it showed.** The question went on saying "healthy" after every canary had fallen, and confirming it put that version on every boat. It also signed a version whose rollout
had been replaced. Just after a start of shore, Cancel closed the dialog of an order that was already sent, and that took effect later.

**Cause.** The dialog was filled once, and sent a plain `Stage`, which shore takes whatever its rollout and verdict are. A promotion was worked out when it was given, and not when it was signed.

**Fix.** The page sends `PromoteAsShown`, with the stage and the verdict that it showed. Shore compares them with its own at the moment of signing, and refuses if they differ. `rollout promote`
is checked against the rollout at that moment too. The page takes back a question as soon as it would ask a different one. Confirming closes the dialog, and each order's outcome
has a line of its own. No promotion is offered until shore can sign one. That a wider stage keeps a pending recall is part of [the verdict's rules](../../docs/rollouts.md).

**Tests.** `a_promotion_is_signed_only_as_it_was_shown` in virtual time, and the first three of `the_dashboard_tells_the_truth` in a real browser, which CI now installs.

**Cost.** An operator whose verdict changes under them must press Promote again. One new kind of order on the control socket.

**An independent check** restarted shore at three moments of a pending recall, with no promotion and after one to 25% or 100%, in 72 stories. Every recall came, but for one kind. The narrower stage's trial was only in memory. So after a promotion to 100% and a restart in the same 20 s, four sick canaries of nine were judged among all the boats, and the version was "healthy". The page's three cases were run again, and held.

**That is mended.** The audit log already said that the stage looked sick. It now also says when that ends, and a shore that starts takes up every narrower stage of which that is the last word. It watches it for four minutes from the first report, and signs no stage meanwhile
(`a_pending_recall_outlasts_a_promotion_and_then_a_restart`, `a_recall_that_was_pending_at_a_restart_ends_if_the_canaries_are_well`).
