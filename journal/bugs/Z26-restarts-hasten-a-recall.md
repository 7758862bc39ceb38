# Z26: canaries that kept restarting let three cold detectors recall a good release

**Seen.** By an independent check of [Z25's fix](Z25-restarting-canaries-outvote-the-sick.md), with shore alone. Four canaries of nine restarted every 12 s and never scored. Three others were low for two minutes.
The release was recalled after 60 s. It had not been before that fix, and was not if the four were dead.

**Cause.** A boat counts as silent only after minutes of asking. One that restarted counted so at once, and three of five are a majority.

**Fix.** A recall that rests on leaving those boats out must be confirmed for four minutes, and not 20 s.

**Test.** `what_shore_cannot_tell_apart::three_cold_detectors_recall_nothing_though_four_canaries_keep_restarting`.

**Cost.** Z25's release is recalled after 631 s, for 509. A recall that has a majority without that rule is as quick as it was. The table of error rates was not played again.

**An independent check** read the fix and found no fault. It only lengthens a confirmation, so it can delay a recall but cause none.
It does not stop liars who keep on: two in a stage of four still recall a release beside a boat that restarts ([L3](L3-the-same-evidence.md)).

**A later check** played 120 stories with shore alone. Up to six canaries of nine restarted every 12, 24 or 48 s, and two or three were low. A spell of two minutes or 200 s recalled nothing. Three that stayed low beside four or more that restarted did, after 288 to 432 s.
