# S1: a liar fills a crowd's short reminders

**How it shows.** A captured or revoked boat says that it has installed one rolled-back version after another. In a fleet with 30 rollbacks, each boat that hears it then sends a full frame every 24 s.
From one boat's frames, a crowd of 900 would spend 27% of its air on gossip where it spent 3.6%, and under a cap of 0.2, 7.3% where it spent 1.8%. That comes on top of a release, so it can break the cap.
It is in proportion to the crowd, and ends soon after the liar stops.

**Cause.** [Short reminders](D2-a-rollback-put-off.md) are paced by the frame, whatever their length.

**Still open.** `naming_rolled_back_versions_draws_little_from_a_crowd_of_900` is expected to fail.

**Tried.** Short reminders of 460 bytes at most, among more than 100 neighbours. That passes the test, which 560 bytes do not. But it brings [D2](D2-a-rollback-put-off.md) back. Two boats shared 40 rollbacks, and one lacked an older one,
of a version that it ran. A liar named all 41, made up names and records, and feigned agreement. These are the times until the boat had it, on twelve seeds:

| | Median | Worst | Under a cap of 0.2: median | Worst |
|---|---|---|---|---|
| As it is | 20 s | 136 s | 117 s | 377 s |
| Shortened | 118 s | 286 s | 960 s | over 1,620 s |

The threat model gives about two minutes, or nine under that cap. A rolled-back model that runs on is worse than lost air, so the change was dropped.

**Why no pacing can do both.** A liar can say exactly what 30 boats would, each away since another rollback, and make up the crowd, and replay that crowd's answers. So a boat that serves those 30 in time does as much for the liar,
and so does each boat of a true crowd. Coding the rollbacks together does not help, since the boat that is furthest behind lacks them all.

An independent check worked out a form with no challenge: every short reminder has a [proof](../../docs/internals/wire.md#proofs), and in a large crowd each signer's rollbacks take turns in two places. By reckoning, the liar would then draw 9% of the air,
but every difference would cost 6.5% for 3.6, and proofs would have to travel under the founding key.

**Tried again.** That form was built: a proof on every `Installed`, and among over 100 neighbours one place for each signer and one for all who do not sign. It does not bring D2 back. In a story like the one above, the worst of twelve seeds
took 36 s, for 13, and 194 s under the cap, for 479. But a captured boat still drew 12% of the air and one that signed nothing 11%, for 24%, so the test still failed. And every inventory of every fleet was about 190 bytes longer. It was dropped.

**Not tried.** [The summary](A13-doubt-without-its-cause.md) proves every rollback in about 100 bytes. If it could start a revert, short reminders would need nothing else.
