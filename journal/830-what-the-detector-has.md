# One answer to what the detector has

**The problem.** A boat cannot ask its detector, and three parts of the boat guessed for themselves. `must_ask` took the flag
`refuses` to mean that no model ran. The journal and the status each combined "confirmed" with "silent". Two independent checks
showed the result: after one failed `activate`, a boat switched 20 ms later in the middle of a survey line ([33.1](bugs/33.1-a-failed-reload-skips-the-question.md)).
An earlier fix had mended the same guess for an `activate` that could not be started, and for nothing else.

**The decision.** `Has` is `Surely(version)`, `Maybe { versions, or_unknown }` or `Nothing`, and `install/detector.rs` alone works it out.
The simulator compares it with the stand-in's model after every turn of every boat.

| Option | Result |
|---|---|
| Drop `refuses` from `must_ask` | It mends the two cases, and leaves a second rule, by `chosen` and `stop`. That rule also skips the question after `stop` has failed, and after a stop that a failed `activate` has followed. |
| A command that prints the detector's digest | It would end the guessing, but every user would have to write it. It is a feature, and waits. |
| One answer, checked by the simulator | Taken. The first 120 seeds of the swarm found no answer that left out the truth, and 40 of them drew `may_switch`. With a planted bug, which kept `Nothing` through a load, three older tests of the simulator failed. |

**`or_unknown` is kept apart from the versions.** At a start the data folder may be an old copy, so strictly the detector may have
anything. An answer of "anything" could never be wrong, and would be of no use to the history. So the simulator accepts an unnamed
version only on a boat whose records it has replaced or corrupted.

**Where the rule had to bend.** "Ask unless the detector surely has nothing" would keep a boat on a rolled-back model whenever
`stop` fails, no fallback loads, and `may_switch` says no to the newer version. Promise 2 comes first, so a switch that replaces a
forbidden model counts as a revert, and does not ask.

**A wrong guess.** The first test expected `Nothing` straight after a successful `stop`. The answer was `Maybe` the rolled-back version,
and rightly: `current` still led there, and a detector that restarts would load it. It is `Nothing` once the link is gone and `stop` has run again.

**A test that had passed by luck.** `a_version_that_it_loaded_and_had_not_yet_confirmed_is_stopped_too` staged a version at 61 s, and took it to have loaded
by 69 s. Once other changes had shifted which frames are lost, it loaded at 70.6 s. Over 60 shifts the load came that late in 2 runs of 0.4.0 and 4 of
this release, and with no loss always at 62 s in both. The test now counts the same 7 and 8 seconds from the load itself.

**What it leaves out.** The answer tells what the boat's own commands have left. A detector that crashes or restarts by itself is
seen only through `health`, after 15 seconds. The watchdog still goes by the wider set, which includes whatever `current` leads to.

**Cost.** A boat whose detector refuses its old model now waits for a safe moment like any other. If its `may_switch` asks that same
detector, the command fails, shore raises `may_switch_fails`, and the operator must `waive` the version.
