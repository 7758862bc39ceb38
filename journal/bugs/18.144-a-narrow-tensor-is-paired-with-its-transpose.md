# `fit` pairs a narrow tensor with its own transpose, and changes its frozen weights

**Found by** an independent check of clients and connectors.

**How it showed.** One of 40 heads of 2 by 1,024 weights was taken for the transpose of its namesake. `fit` changed 1,001 of
its frozen weights, and gave no warning.

**Cause.** The nearest partner won, however little of it overlapped. The transpose overlapped in four numbers, and two of
those lie on the diagonal.

**Fix.** Two tensors are compared only if they share half of the smaller one's places. `publish` uses the same pairing.

**Test.** `a_narrow_tensor_is_not_taken_for_its_own_transpose_by_a_corner`.

**Cost.** A tensor that grows along one axis and loses over half of the other is sent whole.
