# A boat's text reaches notifications with its markup

**Found by** a review of the threat model.

**How it showed.** What a captured boat's `health` printed reached `$DRIFTNET_TEXT` and `exact_text` with its mentions
and links.

**Cause.** Only the field `text` was disarmed, so that a release's label stayed exact in the others.

**Fix.** A verdict's cause, which is the only place where a notification quotes a boat, is disarmed before the text is
made.

**Test.** `a_boats_markup_reaches_no_form_of_a_notification`.
