# A backup's old rules replace those of a later stage

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** A `rollout` order came before the backup, and a stage with a smaller drop and a longer soak after it. The
restored shore heard that stage, and yet signed the next with the backup's rules.

**Cause.** A stage from elsewhere counted only if every named setting had been signed. One flag stood for them all, and any
`rollout` cleared it.

**Fix.** The state keeps which settings are unsigned, and only those outrank the next stage from elsewhere. After a restore
none is unsigned, since a stage that the backup lacks came after all of its orders.

**Test.** `the_rules_of_a_backup_give_way_to_those_of_a_later_stage`, in `daemons`. It fails without the fix.

**Cost.** A snapshot holds an unsigned setting twice.
