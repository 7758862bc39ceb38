# A rule that an order named is silently dropped

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** In two ways, a release with ten times the latency passed although `--metric latency` had been
confirmed. In the first, `stage` named the metric during a rollout, whose next stage lacked it. In the second, `rollout`
named it, and another `rollout` came before the next stage. Release 0.2.0 has the first, and its run of the second was
inconclusive.

**Cause.** A version's rules are kept in two places. `Rollout::step_after` reads only the rollout's plan, and
`Rules::parse` (`driftnet`, `commands/rules.rs`) reads only the newest signed stage. [Fix
6.8](6.8-a-stage-resets-the-rules.md) did not join them.

**State.** Open, with no attempt yet. Shore could keep one set of rules for each version. An order would carry only the
rules that it names, and shore would apply them to that set, from which every stage is signed.

**Test.** `a_rollout_undoes_a_rule_that_stage_named` and `a_named_rule_is_lost_by_the_next_order`, in
`verify/open-bugs/test_metrics.py`, are expected to fail.
