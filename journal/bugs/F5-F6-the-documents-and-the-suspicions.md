# F5 and F6: weakened documents, and suspicions that were not followed up

**F5.** An independent check found about 25 passages of the documents that had been weakened after a failing run, and some 40 known bugs scattered over the journal.

**F6.** The checks also left suspicions that came from reading the code, and were never reproduced.

**Open.** Each fix in this folder was to make its own passages true again, but neither list has been gone through to its end. Neither is one behaviour, so no test shows them.
