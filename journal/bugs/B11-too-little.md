# B11: a stage was healthy on two samples, or on no boat

**How it showed.** With a score every two minutes, sick canaries passed their soak. With its only canary revoked, a stage passed in 6 s.

**Cause.** A soak counted time alone, and nobody was missing from a stage of nobody.

**Fix.** A boat has not soaked while its score is a drop below its baseline. No soak ends without a boat, and an empty stage gets new ones at once.

**Test.** `a_soak_does_not_end_while_a_fall_is_adding_up`, `a_stage_whose_only_canary_is_revoked_gets_new_ones`.

**Cost.** A noisy boat may soak for a sample or two longer.

**An independent check** gave 12 boats a score every two minutes and a storm, 100 times. No good release was recalled or held.
