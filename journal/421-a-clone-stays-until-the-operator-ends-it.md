# A clone stays until the operator ends it

**The problem.** Shore raised `cloned` for two hulls with one identity. One sailed off, shore was restarted, and the version that both
ran was rolled back. The other hull reverted, and shore said that each boat had left the version, with no alert. Fifteen minutes of
silence would have done the same without the restart. The alert was worked out from the reports of the last minutes, like any other.

**Options.**

| Option | Why it was or was not taken |
|---|---|
| Remember each start of the boat, and wait for every one to revert | A hull that restarts cannot be told from its twin, so neither can ever be crossed off. |
| Keep the alert for a day | A hull can be away for longer, and a clock would decide an all-clear. |
| Revoke the boat at once | A false alarm would shut a sound boat out, and only the root key can revoke. |
| **Keep it in the log until the operator says that one hull is left** | Taken. Only a person can know that. |

**How.** The state takes the clone from the entries `Alerted` and `Cleared`, which 0.3.0 already writes. A new kind of entry would have paused
the rollouts of a shore on 0.3.0. Any shore that sees the clone enters it, even if another is in charge. `resolve-clone` writes `Cleared`
under the operator's name, and shore then forgets the boat's reports, since the last may be from the hull that has gone. If both still run, the alert comes back.

A hold stays in shore's lists while the boat counts as cloned, so the second hull gets it too.

**Cost.** A cloned boat is listed as not reverted, and `hold --wait` does not end, until someone acts. A false alarm would now last as
well, so [the swarm](423-copies-in-the-swarm.md) checks every seed for one. A shore on 0.3.0 that shares the log and is in charge still ends the alert
by itself. If 0.3.0 was stopped during the alert, the upgraded shore raises it again.

**What is left.** Shore cannot know of a clone that it never heard at the same time as its twin. A shore that is restored from before the entry has
forgotten it, until it hears both again.

**Tests.** `a_clone_speaks_for_nobody.rs`, which replaces `a_clone_is_named_until_one_of_the_two_falls_silent`, and
`one_confirms_no_hold_for_both_until_the_operator_says_that_the_other_has_gone`.
