# Names are cut short, nobody can sign out, and several texts mislead

**Found by** an independent check of the dashboard, in a real browser.

**How it showed.** Names were cut at 11 characters. There was no way to sign out. On loopback a revoked token was not
called revoked, and an unknown track was blamed on a silent shore. Outcomes had no time or version, and outlasted their
rollout. An empty name was accepted, backticks showed raw, and the first shore was "Shore shore".

**Cause.** These were separate slips, which no test in a browser had looked for.

**Fix.** The first column fits the longest name. The header has a button to sign in or out. One function says why a
token is refused. An outcome has its time and version, and goes a minute after it came if the page has moved on. A name
is required. Shore's own sentences show commands as code, while what a person or a boat wrote stays as it is.

**Test.** `a_long_name_and_a_command_can_be_read`, `a_person_can_sign_out_and_change_the_token`,
`a_revoked_token_is_called_revoked_on_loopback_too`, `an_unknown_track_is_not_blamed_on_shore`,
`an_order_needs_a_name_and_its_outcome_is_dated_and_goes_with_its_rollout` and
`the_metrics_and_the_dashboard_show_the_shores`.

**Cost.** A line of `audit` in `/v1/overview` has the name of whoever gave the order in `who`, and not in `text`.
