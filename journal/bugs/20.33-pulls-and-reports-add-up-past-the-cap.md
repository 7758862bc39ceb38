# 20.33: pulls and reports added up to more than the cap

**Found by** the swarm's seed 30139882, and earlier as [E21](E21-canaries-on-the-slowest-channel.md).

**Seen.** A radio was 89% busy under a cap of 40%, and 31% busy under 20%.

**Cause.** Each sender kept its own pace, and nothing bounded the sum. On a slow radio an asker also took a resting provider for a finished one, and asked another.

**Fix.** [One account for the radio](../330-one-account-for-the-radio.md), and a wait that outlasts a rest. That entry has the traces and the attempts that failed.

**Test.** `even_as_sixty_canaries_report_beside_a_pull_on_the_slowest_channel`, which was expected to fail.

**Cost.** In that story a small release takes about 570 s, for 360. While a capped channel is full, a canary's reports have half of their equal part and no pool. No format changed, and nothing changes without a cap.

**It makes [E16](E16-a-model-stalls-on-idle-air.md) worse.** The whole model in that story, on the slowest radio under the least cap, had arrived within three hours on three seeds of four. With the account it did on none.
Leaving the account idle during a schedule did not help. With the asker's wait alone, all four settled within 5,200 s, but three broke the cap. The cause was not traced. We kept the account, since the cap protects vessel control.

**Still open.**

- Probes that run together, and schedules that meet, can still exceed a cap. So can a rollback among hundreds of neighbours on links.
- [A recall on the slowest channel](../212-a-recall-can-exceed-a-cap.md) was over on none of 48 seeds, before or after. With reports giving way, the worst fell only from 18.0% to 17.6%, which is too little to call it mended.
