# C23: a bundle that ended in zeros passed for whole

**Seen.** With the second half of an export zeroed, as on a stick that was pulled too soon, `import` exited 0 without its rollbacks.

**Cause.** A bundle's end is five zero bytes, and whatever followed was never read.

**Fix.** A file that goes on after its end is refused. Zeros that hide any entry are longer than the end, so that is enough, and the format stays as it is.

**Test.** `a_bundle_that_ends_in_zeros_is_refused_wherever_they_begin`. **Cost.** None.

**An independent check** zeroed 60 random tails and sectors of an export with deltas. `import` and `publish --records` refused each. The test fails without the fix.
