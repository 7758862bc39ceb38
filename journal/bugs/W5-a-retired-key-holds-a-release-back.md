# W5: a retired rollout key held a later release back

**Seen.** By an independent check, on the node's bench. A thief rolled back 18 earlier releases, one at a time, and said that its records differed. The boat took 361 s to move to a release under the new keys, for 20.

**Cause.** Each rollback that is new to a boat buys [20 s more patience](A13-doubt-without-its-cause.md), and a retired key can sign one for each earlier release. So it could delay the release that is the cure for its rollbacks.

**Fix.** A rollback buys patience only if its key could roll back the newest live release anyway.

**Test.** `nor_can_a_retired_rollout_key_hold_a_later_release_back`.

**Cost.** A boat that knows of a release under new keys, and is about to run one under the old, waits only the usual 20 s for the old keys' rollbacks.

**An independent check** saw the test fail without the fix. The thief could still gain 270 s by speaking before the manifest came. [V10](V10-patience-by-the-wrong-release.md) mends that, and ends the cost above.
