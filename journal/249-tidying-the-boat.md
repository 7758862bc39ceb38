# Tidying the node, the daemon and the launcher

**The problem.** Some ninety durations lay in thirty files, many under one name, such as `PATIENCE` or `TRY_AGAIN`. Nobody could see which timeout had to exceed which. Unrelated types shared names,
and many comments were fragments with no subject.

| Change | What it gains |
|---|---|
| A `timers.rs` each for the station, the search, the daemon and the launcher. That of `install` gained the builder's and the scrub's. | Each duration has a name of its own, and a sentence on what it bounds. |
| New names, such as `HookRunner` for the daemon's `Detector`, `BuildInputs` for `Stock`, and `SystemdWatchdog` | A search for a name finds fewer strangers. |
| `spawn_thread`, `TrackSetup` and `Scrubber::doubt_model` | Each replaces several copies. |
| The protocol loop's two long functions became five | Each fits on a screen. |
| `Ledger::closing` and `Ledger::new` are gone | Only tests called them from outside. Those tests now call `Ledgers::closing`, as the commands do. |

**The check.** Forty fresh swarm stories from seed 47000000, both `bay-good-then-bad` scenarios, `two-tracks` and `three-shores` gave identical histories before and after.
The simulator does not run the daemon's threads or the launcher, so those rest on their own tests.

**What it did not gain.** The code grew by about 180 lines, for the tables and the fuller comments. A search by name found nothing else that was dead, and no rule can go while behaviour must stay the same.
