# C22: `enrol --link` handed out a corrupt factory model

**Seen.** With rot in the fleet's folder, it exited 0, and the new boat had nothing to run. Without `--link`, one flipped bit was refused, though the parity lay beside it.

**Cause.** A link reads nothing, and no command repaired the fleet's own copy.

**Fix.** `enrol` and `new-shore` verify that copy once, and repair it from its parity, before they draft any station.

**Test.** `a_rotten_factory_model_is_repaired_or_refused`. **Cost.** One more reading of the model for each command.

**An independent check** removed, cut short and changed the mode of the factory's files, added a stray, and removed the folder. `enrol --link` handed out the exact model, or refused.
