# Reports beside a download

## The problem

With the new verdict, the main job on a channel took 872, 910 and 881 s on `4424f67c`. Release 0.1.0 took 811, 826 and 807 s on the same seeds.
Control traffic had grown from 1.3% of the air to 3.4%.

We printed every frame with its class, every report with its reason, and every list from shore. That showed two causes. In both, the verdict
spent air on boats that did not have the release yet, and so could say nothing about it.

1. **Shore counted the soak from the signing of the stage.** A download of 14 minutes outlasts a soak of five. Shore then wanted reports from
   boats that were still downloading, and signed a list every ten seconds that polled twenty of them. Every boat repeats every list, and some answers were flooded.
   `f55f1f95` put this off until three soaks, which is just longer than the main job. It still happened with a shorter soak, and in any stage but the last, whose groups
   were asked after one soak.
2. **Staged boats raised alarms about their old version.** A boat compared its scores with its baseline from the moment that it was staged. On noise alone,
   about 30 alarms left 1,000 boats in the first five minutes of one run. An alarm does not wait for a control slot, changes shore's list, and may be flooded.
   They cost 4,100 relayed frames and 2,800 flooded ones.

## What we changed

- Shore notes when it last heard a delta moving while no boat had tried the release. It asks for a promotion's reports a soak after that, and counts a silent stage
  as overdue from then. The excuse ends after 25 minutes, since a greedy boat can keep a delta moving. What shore asks for a *recall* is unchanged.
- A fall in scores is an alarm only on the newest version that is staged for the boat, or on an earlier one that is still in its soak. The report's measurements are
  unchanged, and so are alarms about crashes and failures of `health`.

## Each variant by itself

`kestrel-channel`, seconds to the last boat on seeds 1 and 2:

| Variant | Seed 1 | Seed 2 | Control |
|---|--:|--:|--:|
| 0.1.0 | 816 | 831 | 1.3% |
| With `f55f1f95` | 826 | 829 | 1.4 to 1.5% |
| That, and no alarms before the switch (kept) | 834 | 826 | 1.3% |
| Both, and no measurements in a report while downloading | 813 | 832 | 1.3% |
| Both, and no news of scores while downloading | 826 | 819 | 1.3% |

Runs differ by about 10 s, so none of these can be told apart by its time. The last two were not kept. The first of them would also hide the scores of
a canary's neighbours, which a recall needs.

The polls need a download that outlasts the soak. The stand-in is `bay-channel` with 18 MB and a `rollout`, on seed 1:

| Variant | Stages 25 and 100, soak 120 s | One stage, soak 30 s |
|---|--:|--:|
| 0.1.0 | 350 s; 1.2% | 353 s; 1.1% |
| No alarms before the switch, and no news of scores | 362 s; 2.3% | 358 s; 1.6% |
| That, and shore never polls | 361 s; 1.3% | 354 s; 1.2% |
| No alarms before the switch, and the soak counted from arrival (kept) | 357 s; 1.2% | 363 s; 1.2% |

In the test `canaries_that_are_still_downloading_add_little_talk`, a stage multiplied the control traffic by 1.40 with only the alarms mended.
With both changes a copy of its scenario gives 1.21 to 1.29 on four seeds, and 0.1.0 gives 1.15 to 1.20.

On the seeds that nothing was tuned on, the main job now takes 816, 826 and 828 s, where 0.1.0 took 811, 826 and 807 s. The means differ by 8 s, which three seeds cannot tell from chance.
With a `rollout` in place of the one stage, seed 1 takes 819 s, and 834 s on 0.1.0. With the alarms mended but not the polls, it took 842 s, with 2.0% of control traffic.

## Reports beside a rollback, under a cap

The test `even_with_sixteen_boats_in_each_of_four_hops` broke its cap of 20% on one seed in twelve. A rollback changes every boat's state, and all of them reported that
within 20 s, beside the rollback's volleys. The busiest radio's share, over the test's twelve seeds:

| Variant | Mean | Worst |
|---|--:|--:|
| As it was (0.1.0 had 13 to 14% on three seeds) | 17.4% | 20.2% |
| Reports wait for the first two volleys | 20.8% | 23.3% |
| Reports wait for all the volleys | 17.0% | 18.7% |
| Under a cap, news is spread over the time that the whole crowd's reports need (kept) | 15.5% | 17.9% |
| Over twice that time | 15.6% | 18.7% |

Holding reports back only gathers them into one heap, which then leaves at once. We first spread the news on links too. In `as_it_repeats_a_rollback_on_links` the rollback
then took 17.8 s to reach the last boat, for a limit of 10 s, and we did not trace why. A station on links keeps its cap by itself, so the spread is only for a channel.

## Wrong guesses

- We suspected the longer reports and the beat of the watched groups. Dropping the measurements gained nothing that two seeds could show, and watched boats already kept quiet while downloading.
- When we saw the alarms, we took them for the whole cause. The runs then showed that `f55f1f95` had already won back nearly all of the time.

## What is left

- Shore judges "on its way" by its own radio. If the delta has left shore's neighbourhood more than a soak before it reaches the staged boats, they are still polled.
- A boat that is past its soak on one version, and is downloading the next, tells of a fall in a routine report. That report waits for the download.
- The lab's model of the verdict has no radio, and never reports a release as on its way.
