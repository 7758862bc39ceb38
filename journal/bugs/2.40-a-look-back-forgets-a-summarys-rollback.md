# 2.40: a look back runs a version that a summary rolled back

**Found by** an independent check of upgrades at sea.

**How it showed.** A boat had the package of 0.2.0, and the new program by radio. In a short one-way contact it learnt
from a summary that version 2 of an added track was rolled back, and reverted. At its next look back, beside a boat that
had missed the rollback, the packaged daemon activated version 2 again. In two of five runs the rollback's own record
got through too, so the bug could not show.

**Cause.** `save_proof` in `crates/store/src/records.rs` keeps the summary as the only proof, and 0.2.0 understands
summaries only for the default track.

**Fix.** With the summary, the store writes a bar for each release that it forbids, and for any that it hears of later. A
bar is a mark of failure in the form that 0.2.0 reads, with a serial number that no other mark reaches. The new program
ignores bars. [318](../318-what-an-older-program-leaves.md) has the options.

**Test.** `a_summarys_rollback_on_an_added_track_is_saved_as_the_last_release_reads_it`, and the check's own script with
the real 0.2.0.

**Cost.** One sector of the log for each such release.
A boat that loses `data/` loses its bars, and has only the summary in its second place.
