# 20.33: pulls and reports add up to more than the cap (open)

**Found by** the swarm's seed 30139882, and earlier as [E21](E21-canaries-on-the-slowest-channel.md).

**Seen.** A radio was 89% busy under a cap of 40%, and 31% busy under 20%.

**Cause.** Each sender keeps its own pace, and nothing bounds the sum. On a slow radio an asker also takes a resting provider for a finished one, and asks another.

**The attempt that failed.** [One account for the radio](../330-one-account-for-the-radio.md) kept the cap in both stories. It was undone, because a whole model then failed to cross the slowest channel in three hours on eight seeds of eight, for two before.

**Test.** `even_as_sixty_canaries_report_beside_a_pull_on_the_slowest_channel` is expected to fail.
