# A rollback that is given again at shore has no entry

**Found by** an independent check of recorded histories.

**How it showed.** A crew rolled a version back aboard. An officer then ran `driftnet rollback` at shore, which said
that it had signed. The audit log did not name the officer.

**Cause.** The command signs for itself when it has the key, and hands the record in. Only a new record gets an entry.

**Fix.** If shore has that very record already, the command sends the order instead. Shore enters the order with the
record that it has, and so needs neither its key nor its signer for it.

**Not taken.** Shore could enter every known rollback that is handed in. But each export carries all the old ones, so an
import would fill the log with them, and end the alert `recalled`. With the fix as it is, a crew's rollback that reaches
shore between the command's two requests is still the only one entered.

**Tests.** `one_that_is_given_again_at_shore_is_entered_in_the_operators_name`, in `daemons`.

**Cost.** One more request, for a repeated rollback only.
