# `fit` measured its error against the base

**Found by.** An independent check of the clients and connectors.

**How it showed.** A table was initialised afresh with smaller numbers. It ended 81% from its trained weights, and `fit` reported 1.6%.

**Cause.** A weight's size was the larger of its old and new values. That size both set the step and divided the error.

**Fix.** Only the trained value counts, for the step and for the error. The error is measured on the written file.

**Test.** `an_error_is_a_share_of_the_trained_weights_however_large_the_base_is`, and the seeded test, which works out every error again.

**Cost.** None.
