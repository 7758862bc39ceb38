# D5: one captured boat stops a release

**Seen.** With five small frames a second, a captured boat keeps a release from boats that have an honest path. It does so on the default config, with signed talk under a cap, and under plain pull.

**Cause.** By default it claims every round under made-up names. With signed talk, a few false symbols in a round wipe out its strikes, or a second liar excuses it as a witness.
Under pull, asks under made-up names keep the provider on one chunk for ever.

**Open.**

**Tests.** `verify/known-bugs/cases/transfer/D5-*`, and `the_best_attacks_stay_mended_on_the_default_config`, which is expected to fail.
