# Are the tests that changed after f7173dfe as strict?

An independent check read the changes up to 24ea5b53, and those of [entry 362](362-the-old-demands.md).

| Eased | What was done |
|---|---|
| The test of an old follower's pause on real shores was deleted. | It is the control of the test for an old leader, and passes. CI runs neither. |
| The demo's first rollout had no time limit. | It again has 85 s on 15 seeds of 16. |
| The test of unmounted disks could skip itself. | It fails in CI if it cannot run. |
| The flood's memory and the swarm's storms were called wrong old tests. | They are listed as still eased, and as open. |

The two rig tests that lose two shores' disks are unchanged, but show less. Since [entry 340](340-the-shores-word.md) the rollout
stays paused, so they no longer see it complete. The rig has no action that resumes one yet.
