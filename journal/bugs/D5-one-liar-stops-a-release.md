# D5: one captured boat stopped a release

**Seen.** With five small frames a second, a captured boat kept a release from boats that had an honest path. It did so on the default config, with signed talk under a cap, and under plain pull.

**Cause.** Every strategy steers by what neighbours say. By default the liar claimed every round under made-up names. With signed talk, a few false symbols in a round wiped out its strikes, or a second liar excused it as a witness.
Under pull, asks under made-up names kept the provider on one chunk for ever.

**Fix.** [The floor](../../docs/transfer.md#the-floor): a starved boat pleads, and holders take turns to send it whole chunks in a fixed share of the air.

**Tests.** `no_liar_stops_a_release.rs`, with the four first cases unchanged, and `none_of_the_best_attacks_stops_a_release_on_the_default_config`.

**Still open.** The slowdown: `the_best_attacks_stay_mended_on_the_default_config` is expected to fail.

**An independent check** broke it three times: [H1 and H2](H1-replayed-pleas.md), [H3](H3-offers-break-the-cap.md) and [H4](H4-no-floor-under-a-slow-cap.md). With no cap the floor held, in one run each, at 45% loss with two liars,
with 300 ms of latency, from 100 kbps to 20 Mbps, on disks that read 100 kB/s, and beside a false schedule. Up to four pleaders kept a cap of 0.2 at 2 Mbps.
