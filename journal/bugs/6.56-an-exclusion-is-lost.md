# A confirmed `--exclude` is lost by the next `rollout`

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** At a gate, `rollout --exclude` was confirmed. Another `rollout` changed only the soak, and the next
stage included excluded boats.

**Cause.** The later order does not take over an exclusion that no stage has yet been signed with (`driftnet`,
`commands/rules.rs`).

**Fix.** Shore keeps what each order names ([entry 344](../344-one-home-for-a-versions-settings.md)).

**Test.** `an_order_changes_only_the_settings_that_it_names`, in `daemons`.
