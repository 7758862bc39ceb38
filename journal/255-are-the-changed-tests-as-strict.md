# Are the tests as strict after the tidying?

A tidying touches many tests, and could weaken one unnoticed. An independent check therefore compared every Rust test between 343d066b and 59175bbd. It read the diffs of the crates' `tests/` folders,
of CI and of the lab's checker. Unit tests had moved between files, so it paired those by name and compared them token by token. Where a test uses a constant that was renamed, it compared the two values.

**No test was removed, and none of the existing ones is weaker.** No seed, limit, workload or expected value changed, and none was newly marked `should_panic`.

| Change | Finding |
|---|---|
| About 40 unit tests and their helpers, nearly all in `transfer` | Only names and set-up changed. Each renamed constant has its old value. |
| Set-up that several tests shared moved into helpers | The steps are the same. The tests of `records_stay_bounded` gained an assertion. |
| Tests of rotations call `Ledgers::closing` | That is the function which the program uses, and the expected values are the same. |
| Two new jobs of the store count as read-only | They list and read the audit volumes, and write nothing. |
| The fuzzer's seeds take any missing kind of message from the vectors | An assertion used to demand a hand-made seed of each kind, but CI never ran it. Each kind still has a seed, though a vector may not reach as deep. CI now runs that crate's tests. |
| The rig's bound on lag | It is unchanged. |
| The rig's "worst boat" | It now leaves out every shore, where it left out only the first. A fleet with one shore gets the same figure. |

Two new tests ask for less than they might seem to.

- **The swarm's weather** at first let storms fall on a story's last release, and 9 stories of 300 recalled it. That release goes straight to every boat, and by design a fall within such a soak recalls it, so the expectation was wrong.
  The replacement ends every storm before that release, and so is narrower. It shows that storms break no promise about what a boat runs. It says nothing about false recalls, which `driftnet-lab verdicts` measures.
- **Seed 3000000039** of the new mixed stories settles late, and is listed as expected to fail. That is an open failure, and not a replaced test.

The outside check's own changes are [listed with its runs](checks.md#what-changed-in-the-outside-check).
