# O7: commands exit 1, as if refused, after they have had an effect

**Seen.** By an independent check of [C1's fix](C1-a-refused-order-takes-effect.md), on real daemons.

- An `import` whose records were taken and whose delta was not, and a `rollout --wait` whose waiting failed. The reference owned up to both.
- A `rollback` whose result could not be printed, as to a log on a full disk.
- `revoke` and `rotate`, when the folder's sync failed. The amendment was in the file, and went to sea with the next. So too `enrol`, `new-fleet`, `new-shore`, `backup` and `restore`, and whatever writes a bundle.
- The other way round: in a fleet with any amendment, a `publish` that was refused said that records had taken effect.

**Cause.** Every error but two exited 1, wherever it arose. And a bundle's known amendments counted as its first effect.

**Fix.** Exit 8 says that a command had an effect and then failed. What is in place but not synced exits 6, as an order does.

**Tests.** `an_exit_code_is_true` fails each write, sync, read, `stat` and rename of nine commands that order nothing, and compares what they leave with the exit code.
`any_call_may_fail_and_a_restart_changes_nothing` does that for the nine orders, in the command and in shore, and kills shore after each.

**Cost.** Exit code 8 is new, and so is a reply on the control socket.
