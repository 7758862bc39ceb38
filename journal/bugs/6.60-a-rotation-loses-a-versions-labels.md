# `import`'s own advice gives a labelled release to the whole fleet

**Found by** an independent check of clients' records, on real daemons.

**How it showed.** A rotation voided a stage for the label `gpu`. `import` advised `stage 2 --percent 100`, which then staged
every boat.

**Cause.** A version's labels were kept only in the stages that stood.

**Fix.** They are among the settings that shore's log keeps ([entry 344](../344-one-home-for-a-versions-settings.md)).

**Test.** `a_version_keeps_its_labels_though_a_rotation_voids_its_stages`.

**What is left.** The log lacks the labels of a `stage` that 0.2.0 took, or that came after the backup of a restored shore.
