# A rollout was called complete with no word of who was held back

**Found by** an audit of the promises against the brief.

**How it showed.** The notification and the audit log said only "rollout complete". `status` gave a count beside that
word, and `rollout --wait` gave names with no time.

**Cause.** Each of them had its own sentence, and the entry held no facts.

**Fix.** The entry holds the names and the end of the holdback, so every shore sends the same notification. One function
words that for the audit log, the dashboard, the notification, `status`, `promote`, `--wait` and the API.

**Tests.** `a_complete_rollout_says_who_is_held_back_and_until_when`, in `notify/triggers.rs`, and
`a_holdback_is_named_when_the_rollout_is_complete_and_its_end_adds_no_other_boat`, in `parts`,
`a_stage_is_a_set_of_boats`.

**Cost.** A shore on 0.2.0 words the notification differently, so beside an upgraded one it sends it under another id.
