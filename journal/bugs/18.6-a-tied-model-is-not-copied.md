# A tied model within its budget was not copied

**Found by.** An independent check of the clients and connectors.

**How it showed.** A file held an embedding and an equal head, and its delta was a tenth under the budget. `fit` rewrote it, so its digest changed.

**Cause.** `fit` measured the exact delta only if an estimate from samples was near the budget. The estimate knew nothing of repeats.

**Fix.** The estimate is gone. `fit` always begins by packing the exact delta, and stops as soon as that is over the budget.

**Test.** `a_tied_model_that_is_just_within_its_budget_is_copied`, and the seeded test.

**Cost.** Both models are hashed once more, and one budget's worth of delta is packed in vain.
