# 14.154: the fixed program calls itself 0.2.0

**Found by** a check of the manual.

**Seen.** The changelog and the limits depend on which stations still run 0.2.0, but `--version` and `status --boats` gave that number for the new program too.
One error read "driftnet 0.2.0 cannot read a message from driftnet 0.2.0".

**Cause.** Nobody had raised the number since the release.

**Fix.** The program is 0.3.0.

**Test.** `the_program_does_not_call_itself_by_an_earlier_releases_number`.
