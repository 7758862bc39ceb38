# What all the fixes cost

This entry gathers what 0.3.0 costs against 0.2.0. Each link gives the method.

| Cost | How much |
|---|---|
| The main job on 1,000 real daemons, on links | [312.8 s before and 313.4 s after](390-what-the-fixes-cost-on-real-daemons.md), which we cannot tell apart. Two of three seeds were slower, by up to 4.7 s. |
| The main job on a channel, simulated | No cost that we could see, in [three](301-what-the-fixes-cost-the-main-job.md) [successive](335-what-the-later-fixes-cost.md) [comparisons](363-what-the-third-fixes-cost.md) that end at 24ea5b53. From c9153f24 to 5cde088a, seeds 97310401 and 97310402 took the same 832.2 and 795.9 s. It was not played on real daemons. |
| A boat's memory and processor | [2.1 MB more, and 3 to 5% more](390-what-the-fixes-cost-on-real-daemons.md). |
| A restored, replaced or copied shore | It publishes and stages nothing until [most boats have reported](340-the-shores-word.md), and suspends its tokens. So does one whose [last entry is only on a dead disk](371-a-bookmark-outside-both-places.md). |
| A small fleet | One of 20 to 59 boats keeps a tenth on the old version for a day. |
| The rollback of an old version | Every boat that once had it [is asked for a report](bugs/14.153-an-old-report-of-a-newer-version.md), and is listed until it answers. |
| A hold | A hung second place [delays its confirmation](bugs/2.121-an-ended-lease-caps-a-hold.md) by up to 60 s. |
| A silent canary in a small stage | Shore [draws another](bugs/6.132-a-stage-of-five-passes-with-a-dead-canary.md), which takes one more soak. |
| Formats | The data of 0.2.0 opens as it is. There are new files beside it, optional fields in the log, and messages that 0.2.0 passes over. Its commands [cannot read the new alerts](bugs/23.150-old-commands-at-a-new-shore.md). |

[The changelog](../CHANGELOG.md) has every change that an operator must act on.
