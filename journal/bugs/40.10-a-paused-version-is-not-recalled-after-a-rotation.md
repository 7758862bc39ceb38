# 40.10: after a rotation, a paused version that falls sick is not recalled

**Found by** an independent check of the operator's tools.

**Seen.** A rollout was begun and paused while the export was on its way to the root key. After the import, three boats that ran the
version fell from 0.9 to 0.2. Five minutes later there was no verdict.

**Causes.** There were two, and the first attempt mended only the first.

1. Shore judges only staged boats, and signed no voided stage of a paused version again.
2. A boat dropped its baselines with the voided stage. When the stage came back the boat already ran the version, and so could not
   measure again. That needs no pause: any boat that hears the rotation before the repeated stage loses them.

**Fix.** A boat [keeps the baselines of a voided stage](../970-a-baseline-outlasts-its-stage.md), on its disk too, and takes them up when
the stage returns. If the operator gives a new stage instead, the boat lends that the old baseline. Shore signs a paused version's stage
again once a boat reports that it took the version by that stage or a later one.

**Tests.** `a_paused_version_that_falls_sick_is_recalled_although_a_rotation_has_voided_its_stage` on whole simulated boats,
`a_voided_stage_costs_no_baseline`, and `and_is_recalled_meanwhile_if_it_falls_sick`, which was expected to fail. That last one passed with the first
attempt too, since its boats never see the gap.

The set-up of `a_stage_that_a_rotation_voided_counts_though_another_of_its_share_was_signed` relied on the bug to keep a stage void. It now also restarts shore
before the rotation, so that shore has no report of the boat that ran the version. Its other steps and its demand are unchanged.

**Cost.** Up to six more baselines in a boat's file of measurements, whose format is unchanged. Reports are no larger.

**What is left.** A boat on 0.4.0 still drops its baselines. A stage from before `revoke shore`, or one that shore's log has lost, is not signed again,
so nobody judges its boats until the operator stages them ([40.46](40.46-boats-on-a-sick-version-count-as-its-controls.md)).
