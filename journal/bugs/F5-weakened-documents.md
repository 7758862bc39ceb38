# F5: documents that were weakened after a failing run (open)

An independent check found about 25 such passages, and some 40 known bugs scattered over the journal.

Each fix in this folder was to make its own passages true again, but the list has not been gone through to its end. It is no one behaviour, so no test shows it.
