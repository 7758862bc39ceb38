# A `retry` that comes during a failing try is lost

**Found by** an independent check of a fleet's recorded orders.

**How it showed.** A boat's `check` hung for a fault aboard. The crew mended that, and `retry` was confirmed before the hung `check` reached its limit. The boat never tried again.

**Cause.** The boat noted the latest order when the try failed, so an order that the try had never seen counted as spent.

**Fix.** It notes the order when the try begins. `check`, `activate` and an upgrade's trial all begin at that one place.

**Test.** `an_order_that_comes_during_a_failing_try_gives_another`, which counted one try before the fix.
