# The authorities outlive a theft

**Found by.** An independent check of backup, restore and keys.

**How it showed.** After the runbook's steps, a gateway that was certified from the stolen folder got every new model.

**Cause.** `certify` went on using the stolen authority.

**Fix.** `revoke shore` retires both authorities' keys, so the next shore trusts a new one.

**Test.** `no_certificate_outlives_a_stolen_shore`.

**Cost.** Each gateway needs a new certificate, and has only its radio until then.
