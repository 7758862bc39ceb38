# 2.40: a look back runs a version that a summary rolled back

This bug is open, and no fix was attempted.

**Found by** an independent check of upgrades at sea.

**How it showed.** A boat had the package of 0.2.0, and the new program by radio. In a short one-way contact it learnt
from a summary that version 2 of an added track was rolled back, and reverted. At its next look back, beside a boat that
had missed the rollback, the packaged daemon activated version 2 again. In two of five runs the rollback's own record
got through too, so the bug could not show.

**Cause.** `save_proof` in `crates/store/src/records.rs` keeps the summary as the only proof, and 0.2.0 understands
summaries only for the default track.

**What a fix might be.** The new daemon could also bar the version in a form that 0.2.0 reads, or not look back to the
packaged program while a summary is its only proof. The second would leave a deaf boat deaf for longer.

**Test.** `a_look_back_runs_a_version_that_a_summary_rolled_back`, in `verify/open-bugs/test_upgrades.py`, is expected
to fail. It needs `--released`. In one of three runs it could not be set up, because the record got through.
