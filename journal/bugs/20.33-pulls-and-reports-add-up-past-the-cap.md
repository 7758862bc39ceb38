# 20.33: pulls and reports add up to more than the cap

**Found by** the swarm's seed 30139882, and earlier as [E21](E21-canaries-on-the-slowest-channel.md).

**Seen.** A radio was 89% busy under a cap of 40%, and 31% busy under 20%.

**Cause.** Each sender keeps its own pace, and nothing bounds the sum. On a slow radio an asker also takes a resting provider for a finished one, and asks another.

**The attempt that failed.** [One account for the radio](../330-one-account-for-the-radio.md) kept the cap in both stories. It was undone, because a whole model then failed to cross the slowest channel in three hours on eight seeds of eight, for two before.

**Fix.** That stall was [another bug](20.50-a-pull-waits-for-ever-beside-a-slow-schedule.md). With it mended, [the account is back](../354-one-account-for-the-radio-again.md). That entry has the figures and the cost. A pull that hears no other sender [does not give way](20.56-talk-alone-holds-up-a-pull.md).

**Tests.** `even_as_sixty_canaries_report_beside_a_pull_on_the_slowest_channel`, `as_all_of_it_reports_a_stage_to_shore_on_such_links` and `and_only_slows_down_while_a_cap_has_no_room`.
