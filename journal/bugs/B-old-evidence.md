# Old evidence is not evidence: B1 to B6, B8 and B11 to B13

These bugs pulled against each other, so they were mended as one design. [Rollouts](../../docs/rollouts.md) has its rules and error rates.

- The rules that weigh the counts are as they were. They are now applied twice: to every boat that is unhealthy, and to only those whose word is firm (`accusers.rs`). A recall needs both. Anything less is doubt.
- A promotion also needs what no boat can say of itself: that each stage is still there, and scores as the others do (`promotion.rs`).
- No format changed. Reports and old audit entries read as before; the audit log has two new doubts and a new alert. Boats that run the old program still make B3 to B6 possible, until they are upgraded.
