# B12: a storm and then an outage recalled a good release

**How it showed.** An island fell on both versions, and lost contact. Fifteen minutes later shore recalled.

**Cause.** It forgot the other boats' alarms after 15 minutes, and kept the staged boats' for an hour.

**Fix.** The others' alarms are kept 15 minutes longer than the accusers' are old, and an accuser that has not been heard for 15 minutes makes only for doubt.

**Test.** `a_storm_and_then_an_outage_recall_nothing`.

**Cost.** None measured.

**An independent check** let the island's staged boats be heard for up to ten minutes longer than its others, with and without a restart of shore. Nothing was recalled. With ten minutes, a false alert stood for six, when the others' reports had aged out first.

**That is mended.** Every report was dropped after an hour, before the rule above was asked. The others' alarms now outlast that too (`a_storm_and_then_an_outage_raise_no_alert_though_the_staged_boats_were_heard_for_longer`).
