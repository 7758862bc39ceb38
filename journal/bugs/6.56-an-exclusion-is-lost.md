# A confirmed `--exclude` is lost by the next `rollout`

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** At a gate, `rollout --exclude` was confirmed. Another `rollout` changed only the soak, and the next
stage included excluded boats.

**Cause.** The later order does not take over an exclusion that no stage has yet been signed with (`driftnet`,
`commands/rules.rs`).

**Fix.** None has been tried.

**Test.** The repository has none yet.
