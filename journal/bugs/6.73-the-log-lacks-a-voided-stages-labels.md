# A rotation loses a version's labels at a restored or upgraded shore

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** A rotation voided a stage for the label `gpu`, which 0.2.0 had signed. `import` advised a `stage` with no
labels, and boats without the label then loaded the version.

**Cause.** Once its stages are void, a version's labels are [only in the log](6.60-a-rotation-loses-a-versions-labels.md).
The entries of 0.2.0 do not have them, and neither does that of a stage which shore has only heard.

**Fix.** The advice names the labels and the exclusions of the stage that would be voided.

**Test.** `the_advice_to_stage_again_names_the_labels_and_the_exclusions`, in `daemons`. It fails without the fix.

**What is left.** At such a shore, a `stage` that leaves those options out still goes to the whole fleet. To mend that,
shore must enter the labels of the stages that it holds before it takes a rotation. That has not been tried.
`test_a_rotation_loses_the_labels_that_an_old_shore_staged`, in `verify/open-bugs`, is expected to fail.
