# U5: on the slowest channel, hundreds of boats can take minutes to hear a rollback (open)

**Seen.** While [D13](D13-a-rollback-in-a-crowd.md) was being mended. 300 boats lay beside shore on a 100 kbps channel, with no cap and no liar, and a rollback was given 20 s after a release. On 29 seeds of 60 the last boat heard it after more than 30 s,
and on the worst after 208 s. Before D13's third fix that was 33 seeds, and 221 s.

**Cause.** Not traced to the end. In the one run that we looked at, control frames were 86% of all that was sent, and the late boats were of the crowd itself.

**Not fixed.** No fix was tried. Each boat reverts in time once it has heard.

**Test.** `a_cap_holds_in_a_crowd::and_with_no_cap_a_rollback_soon_reaches_hundreds_on_the_slowest_channel` is expected to fail.
