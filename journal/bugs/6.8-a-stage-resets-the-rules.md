# Ending a holdback by hand reset the drop

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** A release that `--drop 0.15` had accepted was recalled within half a minute of `stage 2 --percent
100`.

**Cause.** The command filled in the defaults, and the newest stage's rules judge every boat.

**Fix.** `stage` and `rollout`, also by the API, start from the rules of the version's newest stage, and change only
what they name. Leaving an option out had been the way to switch it off, so `--metric NAME:off` and `--step-back=false`
do that.

**Tests.** `an_order_changes_only_the_rules_that_it_names`, in `commands/rules.rs`.

**Cost.** Each such order first reads the records from shore.
