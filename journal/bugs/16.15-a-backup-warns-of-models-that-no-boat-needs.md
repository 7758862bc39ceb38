# `backup` warns of models that no boat needs

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** In a fleet that stages only by label, `backup` said after 75 releases that shore lacked versions 2 to
11.

**Cause.** The fix of 16.12 had its own idea of which versions boats are to run: all that were staged since the last
stage for every boat.

**Fix.** It asks the ledger which releases are some boat's newest, as the code that keeps models does.

**Test.** `but_not_one_whose_boats_have_all_been_given_a_later_one`.
