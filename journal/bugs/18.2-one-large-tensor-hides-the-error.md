# One tensor of large numbers hid the error of all the others

**Found by.** An independent check of the clients and connectors.

**How it showed.** With a table of 1,200 anchors in pixels, every layer ended 17% off. `fit` reported 0.03%, and gave no warning.

**Cause.** The overall error was the sum of all squared errors over the sum of all squared weights, so the largest numbers decided it.

**Fix.** Each tensor's error is a share of its own size, and the overall figure is the root mean square of those shares, by count of weights. `fit`
also warns of the worst single tensor. See [journal 290](../290-what-fit-measures.md).

**Test.** `a_tensor_of_large_numbers_hides_no_other_tensors_error` in `fitting`, and `one_small_tensor_that_is_far_off_is_named` in the command's
`summary.rs`.

**Cost.** The overall figures are not comparable with those of 0.2.0, and more models get the warning.
