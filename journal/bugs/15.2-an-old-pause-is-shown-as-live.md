# A cut-off shore shows a pause that has ended, and does not say that it may be old

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** A rollout was paused, that shore was cut off, and another resumed it. The page said "Live" and
"Paused" while the release went to 100%. `status` said the same.

**Cause.** "Live" meant only that the web server had answered.

**Fix.** The overview takes the mark that shore puts on its view. The pill and the headline then say "May be old", the
reason leads the page and `status`, and the rollout's sentence begins "As this shore last knew it".

**Test.** `a_pause_that_may_have_ended_is_not_shown_as_the_present`.
