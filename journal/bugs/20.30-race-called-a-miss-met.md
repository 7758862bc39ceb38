# 20.30: `race` called a missed promise "met" (the report is fixed, the misses are not)

**Found by** an independent timing of fresh fleets.

**Seen.** Three of 20 fleets took 912 to 915 s on the default radio, and `race` said "met" of each.

**Cause.** One word answered two questions: whether the 15 minutes were kept, and whether the run was near its yardstick. The deadline was the later of the two.

**Fix.** `met` means at most 900 s. A slower run is `late` if it is near its yardstick, and `missed` if not. The verdict `near` and each run's own deadline are gone.

**Test.** `no_run_over_fifteen_minutes_is_called_met`. It replaces a test that demanded "met" for 947, 1,119 and 1,199 s.

**Cost.** The JSON results have no `deadline_s`.

**Still open.** Those fleets are as slow as they were. Where their time went was not traced.
