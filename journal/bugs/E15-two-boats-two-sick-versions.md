# E15: two boats took over half an hour to be rid of two sick versions (open)

**Seen.** In the swarm's story 93001000. Two sick versions were staged by hand, one for both boats and the newer for one. Shore alerted after 533 s, recalled the newer at 1,348 s and the older at 1,815 s.
The boats had fetched a good version by 2,033 s, which is too late for the story's 30 minutes. Both verdicts were right.

**Cause.** Each version ran on one boat, and the only other boat was unhealthy too, which is what a storm looks like. Shore believes one boat's word of a storm until the doubt has lasted 15 minutes.
See [L3](L3-the-same-evidence.md). No fix was tried.

**Test.** `verify/known-bugs/cases/swarm/E15-93001000.toml`.
