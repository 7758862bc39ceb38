# Untangling activation

**The problem.** Activation keeps promises 2 to 4, and nobody could read it in one sitting. The choice of the next version was spread over four functions that also changed state. The time until `stop`
was kept in the same struct as the guesses at what the detector has loaded. `Waits` had 21 fields for three unrelated jobs, and some 30 timers lay in nine files, with two named `RETRY`, two `PAUSE` and two `PATIENCE`.

| Option | |
|---|---|
| Write a new activator from the promises alone | Not built. Nearly every condition came from a fault that a test still plays, so a new design would have to find them all again, in the code where a mistake costs most. |
| Drop the rarest rules, and accept a stopped detector in their stories | Not built. Simpler code must not cost the detector's uptime. |
| **Move the same decisions into parts with one job each** | Chosen. A seed's history then must not change by a byte, which is a far stronger check than tests that pass. |

| Part | Its job |
|---|---|
| `activator/choice.rs` | A pure function from 14 facts to the next change. Its tests try all 32,768 cases. |
| `activator/change.rs` | The steps of one change, as before. |
| `watchdog.rs` | When `stop` runs. It imports nothing but time, so it is plain that no disk or fallback can delay it. |
| `detector.rs` | What the detector may have. Three fields that meant something only until the first command succeeded are now one `Option`. |
| `activator/{waits,startup,speeds}.rs` | The three jobs of the old `Waits`. |
| `timers.rs` | Every duration, with the revert's 30 seconds drawn at the top. |

**The check.** We played 150 fresh swarm stories, from seed 41000000, and the 65 kept stories of earlier failures, on the programs before and after. Every history was identical.

**What it did not gain.** There are no fewer lines and no fewer rules. An earlier study had hoped to save 700 lines, but that needs rules to go, and so a change of behaviour.
`store` also still works out a fallback of its own, for `recover`, which runs with no node.
