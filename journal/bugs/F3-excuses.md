# F3: the checkers excuse broken promises

**Seen.** The swarm had six exceptions, used in 35 of 5,000 stories. The outside check passed a made-up record with 600 s on a rolled-back version. Two stories seemed to be false alarms, after a wipe and a restore.

**Cause.** An exception was added when a story failed, and several were wider than the fault that they were for.

**Open.** The swarm still has five exceptions, in `swarm/exceptions.rs`. A restart is now excused only on a boat that is alone and could write to neither place ([A1](A1-old-disk.md)), and a step back for an older version's rollback
no longer is ([A21](A21-older-rollback-steps-back.md)). [The journal of the checks](../checks.md) tells of the outside check.

**Tests.** `verify/known-bugs/cases/swarm/F3-27010324.toml` still reports a step back. Story 27021469 now passes. No test shows that an exception is too wide.
