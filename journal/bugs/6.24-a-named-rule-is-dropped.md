# A rule that an order named is silently dropped

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** In two ways, a release with ten times the latency passed although `--metric latency` had been
confirmed. In the first, `stage` named the metric during a rollout, whose next stage lacked it. In the second, `rollout`
named it, and another `rollout` came before the next stage. Release 0.2.0 has the first, and its run of the second was
inconclusive.

**Cause.** A version's rules are kept in two places. `Rollout::step_after` reads only the rollout's plan, and
`Rules::parse` (`driftnet`, `commands/rules.rs`) reads only the newest signed stage. [Fix
6.8](6.8-a-stage-resets-the-rules.md) did not join them.

**Fix.** While a rollout is under way, its plan is the one place that holds the rules. The entry of a `stage` order
writes them there, and every order starts from there. See [entry 310](../310-a-pause-belongs-to-a-version.md).

**Tests.** `a_rollout_goes_on_with_the_rules_that_a_stage_named`, in `parts`, and
`a_rule_outlasts_the_next_order_before_any_stage_has_it`, in `daemons`.

**Cost.** `rollout` and `stage` ask shore one more question.

**What is left.** The command reads the rules and then orders, so of two orders that race, the later can lack what the
other named. A rule that no stage has been signed with goes when a newer rollout replaces its own.
