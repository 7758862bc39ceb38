# A rotation loses a version's labels at a restored or upgraded shore

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** A rotation voided a stage for the label `gpu`, which 0.2.0 had signed. `import` advised a `stage` with no
labels, and boats without the label then loaded the version.

**Cause.** Once its stages are void, a version's labels are [only in the log](6.60-a-rotation-loses-a-versions-labels.md).
The entries of 0.2.0 do not have them, and neither does that of a stage which shore has only heard.

**Fix.** The advice names the labels and the exclusions of the stage that would be voided.

**Test.** `the_advice_to_stage_again_names_the_labels_and_the_exclusions`, in `daemons`. It fails without the fix.

**The rest.** At such a shore, a `stage` that left those options out still went to the whole fleet. A rotation's entry now
has the labels and the exclusions of each version that keeps its release and loses all its stages, for the newest eight of a
track. They apply wherever no order has named others. The soak and the drops are left out on purpose, since the stages may be
a thief's, and a thief's labels can only keep the version from boats.

`the_labels_and_exclusions_of_a_stage_outlast_the_rotation_that_voids_it_and_its_rules_do_not`, in `parts`, fails without this.

**Cost.** If a thief was the first to stage a version, and gave it labels, it must be published again to reach other boats.

**An independent check of the fix** showed that cost on real daemons, and noted that a thief's exclusions last too, until they are switched off with `--exclude NAME:off`.
We kept the fix. A restored or upgraded shore holds the same records whether such a stage was a thief's or its own, and the other mistake gives a model to boats that it was not made for.
