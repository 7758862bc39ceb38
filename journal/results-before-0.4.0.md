# The results, as they stood before release 0.4.0

This was the manual's page of results until it was cut down to [one release's figures](../docs/results.md). Nothing has run on a real radio.
The figures are from 0.2.0, on seeds that nothing was tuned on, unless they say otherwise. [The journal](targets.md) leads to every run, the failures included.

The main job is to bring a 45 MB release to 1,000 boats, at 2 Mbps with 20% loss and over up to nine hops. Its figure is the time until the **last** boat
holds the release, and the promise is 900 seconds. The simulator runs in virtual time, so its figures do not depend on the computer.
The fixes since 0.2.0 were [measured on this job](393-what-all-the-fixes-cost.md) too.

## Delivery

Each row has three runs of `driftnet-lab sim scenarios/NAME-channel.toml --seed N --set fleet.model=60MB --set event.1.percent=3`, with seeds from 4000001.
That command stages only 3% of the boats, so it reports that the scenario's expectation `running` is unmet.

| `NAME` | The shared channel | Seconds |
|---|---|--:|
| `kestrel` | The main job, in an archipelago | 806, 832, 807 |
| `wide-sense` | Radios defer to senders beyond their range | 913, 926, 913 |
| `swell` | Fades of five seconds, in narrow waterways | 829, 836, 869 |
| `rough` | Fades, uneven links and drift | 1,007, 946, 959 |
| `physical` | Distant senders drown faint ones | 1,022, 993, 1,008 |
| `sea` | That interference, with wide sense and fades | 1,494, 1,559, 1,411 |
| `slow-radio` | The timing of 802.11b | 884, 870, 882 |
| `capped` | A cap of 0.8 on airtime | 1,168, 1,088, 1,158 |

The next rows play `kestrel` with `--set fleet.model=46MB` and one more setting.

| Course | `--set` | Seconds |
|---|---|--:|
| 300 boats, 9 hops deep | `fleet.positions=coast-9.csv` | 639, 646, 652 |
| 300 boats, 30 hops deep | `fleet.positions=coast-30.csv` | 770, 739, 737 |
| 480 boats, 60 hops deep | `fleet.positions=coast-60.csv` | 946, 934, 954 |
| The archipelago at 20 Mbps | `radio.rate=20Mbps` | 125, 122, 126 |
| The archipelago at 100 Mbps | `radio.rate=100Mbps` | 66, 62, 64 |

In `reboots-channel`, a tenth of the first course's boats lose power in each minute. The release then took 873, 844 and 880 s.

### On two radios

These are 30 fleets of 1,000, one of each shape from `driftnet-lab fleet` with each of the seeds 79001 to 79003, on [a build since 0.3.0](672-the-main-job-with-the-timetable.md). Each played the main job once on one
channel, and once with `--set radios.2.kind=channel`, which gives every station a second channel like the first.

| Radios | Mean | Best | Worst | Over 900 s | Most copies on a link |
|---|--:|--:|--:|--:|--:|
| One | 818 | 711 | 945 | 2 | 1.48 |
| Two | 446 | 378 | 502 | 0 | 1.66 |

About one layout of outposts in eight needs four rounds for each chunk, and takes 1,100 to 1,200 s on one radio. These seeds drew none.
Real daemons have not confirmed these times: [one run](601-stripes.md#on-real-daemons) of nearly 1,000 took half as long again as the simulator.

## On links

`bench/links.py` plays these cases. The minimum is the time that one link needs for one copy.

| Case | Runs | Seconds | Minimum |
|---|--:|--:|--:|
| 45 MB to the archipelago | 3 | 307 to 309 | 239 |
| 45 MB to each of the ten other shapes | 1 each | 297 to 386, with a mean of 327 | 239 |
| The archipelago at 20 Mbps; at 100 Mbps | 3 each | 43 to 45; 20 to 21 | 27; 9 |
| A whole 600 MB model over one hop; over nine in a line | 1 each | 3,293; 3,685 | 3,190 |

A relay that is the only way to two separate groups must send everything twice, which nearly doubles their time.

During a delivery over one link of 2 Mbps, other traffic's round trip is 54 ms behind a plain queue, and under 1 ms behind one
that heeds priority (`bench/round_trip.py`, three runs each). Among 30 boats with plain queues, it is still about 230 ms (one run).

## Fitted models

These were measured by `bench/fitting/train.py` and `run.py`, once each, on a busy 32-core computer. Every model was [fitted](../docs/models.md#fitting-a-model-to-a-budget), published, and built byte for byte by a real station.
The vision models were tuned briefly on synthetic scenes. The text models were run on quotations, with the trained model's own answers as labels. Only detr, sst2 and ner were used to tune the method.

| Case | Model | Delta, MB | Bits | Same answers | Score, trained and fitted |
|---|---|---|---|---|---|
| detr | facebook/detr-resnet-50, every weight tuned | 11.9 | 2.3 | 99.98% | mAP .7423, .7423 |
| chain | The fifth such release in a row | 11.9 | 2.3 | 99.99% | mAP .7125, .7117 |
| other-detr | Tuned on other shapes | 11.9 | 2.3 | 99.98% | mAP .7502, .7503 |
| large | google/vit-base-patch16-224, deepened to 601 MB, every weight tuned | 44.4 | 2.3 | 100% | accuracy .985, .985 |
| lora | That model at 346 MB, with a merged LoRA | 1.2 | 0.1 | 100% | accuracy .995, .995 |
| sst2 | distilbert/distilbert-base-uncased-finetuned-sst-2-english | 16.6 | 1.7 | 99.55% | |
| topics | distilbert/distilbert-base-uncased, tuned and saved in fp16 | 16.5 | 2.0 | 100% | |
| ner | dslim/bert-base-NER | 26.9 | 2.0 | 99.89% | |
| other-ner | dslim/distilbert-NER, as ONNX | 16.3 | 2.0 | 99.96% | |
| squad | distilbert/distilbert-base-cased-distilled-squad | 16.2 | 2.0 | 98.4% | |
| smol | HuggingFaceTB/SmolLM2-135M-Instruct, in bf16 | 33.4 | 2.0 | 81% | |
| other-smol | HuggingFaceTB/SmolLM2-360M-Instruct, in bf16 | 89.4 | 2.0 | 88% | |

The last three were tuned too heavily for two bits, and `fit` warns of that. Fitting the large model took 46 s and 401 MB. A daemon built it in 20 MB of memory, and its exact delta of 373 MB in 25 (`memory.py`).
The station for lora and other-detr was an AArch64 build under QEMU (`--daemon`).

The exact delta of sst2 is 145.2 MB as safetensors, and no more with `torch.save`, renamed, grown or exported to ONNX. Cast to fp16 or as GGUF in F16 it is 62 MB, and in Q8_0 it is 26 (`forms.py`).

## Under a cap

Each cell has the mean time of three seeds with `sim --set radio.share=SHARE`, and the share of the air that the busiest radio saw.
[The journal](235-the-channels-final-figures.md#under-a-cap) has the other settings.

| `share` | 45 MB to 240 boats, on a channel | 3 MB to 30 boats, on links |
|---|---|---|
| 1 | 863 s; 99% | 28 s; 99% |
| 0.8 | 1,185 s; 74% | 58 s; 57% |
| 0.5 | 1,960 s; 45% | 87 s; 36% |
| 0.3 | 3,549 s; 26% | 134 s; 22% |
| 0.2 | 6,034 s; 17% | 205 s; 15% |

Where radios defer to senders at twice their range, the times on a channel are about half as long again.

## Beside other traffic

All the other figures here are for a channel that Driftnet has to itself. In these, the main job shares the channel with
[vessel control](../docs/internals/scenarios.md#other-traffic) in frames of 200 bytes, and [makes room for it](../docs/radio.md#leaving-air-for-vessel-control). Each run is a drawn fleet of 1,000, with `--set` for the keys of
`radio.other_traffic`. [The journal](672-the-main-job-with-the-timetable.md#beside-other-traffic) has the build, the seeds and every run. Without Driftnet, under 1% of the messages are lost.

| Other traffic | Gates | Fleets | Seconds: mean, worst | Most points of loss added in a minute | For the worst boat | Longest 99% wait for a hop, ms | Most copies on a link |
|---|---|--:|--:|--:|--:|--:|--:|
| `even`, 5% | No | 10 | 1,881, 2,321 | 2.7 | 9.9 | 54 | 1.94 |
| | Yes | 10 | 1,147, 1,342 | 3.3 | 11.4 | 245 | 1.74 |
| `even`, 10% | No | 4 | 3,114, 4,093 | 18.8 | 15.2 | 106 | 2.87 |
| | Yes | 4 | 1,573, 1,754 | 3.8 | 11.7 | 186 | 1.74 |
| `relayed`, 10% | No | 4 | 3,559, 3,989 | 12.8 | 12.9 | 47 | 1.90 |
| | Yes | 4 | 1,703, 1,933 | 2.8 | Too few messages | 224 | 1.48 |

`bench/unicast.py` plays eight small cases on ns-3's 802.11b. Where every overlap spoils both frames, the lab's losses are within
three points of ns-3's. But ns-3 often decodes the first of two equally strong frames, and then loses [much less](502-other-traffic-against-ns-3.md),
so these figures may be pessimistic for 802.11b at 2 Mbps.

## The verdict

`driftnet-lab verdicts --past --seed 44101 --rollouts 200 --boats 3,6,12,30,100`, and the same with 150 stories of 900 boats, plays three to six releases in a row on each fleet. Each such story has random weather, faults and lying boats, and also quick fixes, rollbacks by hand, slow checks, pins, gates and absent boats.
The command runs the verdict on a model of the fleet's reports. The table is from before [its latest rules](521-the-boats-around-a-fall.md), which on a smaller fresh sample changed little. A sick release is missed if it harms a boat and still reaches all.

| Boats | 3 | 6 | 12 | 30 | 100 | 900 |
|---|--:|--:|--:|--:|--:|--:|
| Good releases | 501 | 515 | 505 | 536 | 479 | 391 |
| Of those, recalled | 15 | 11 | 9 | 0 | 19 | 4 |
| Unfinished after 80 minutes | 56 | 28 | 18 | 9 | 14 | 8 |
| Unfinished, but staged for every boat | 17 | 16 | 16 | 5 | 5 | 7 |
| Sick releases | 393 | 398 | 402 | 375 | 420 | 311 |
| Of those, missed | 73 | 76 | 63 | 31 | 28 | 3 |
| Held for a person to decide | 84 | 36 | 10 | 8 | 4 | 1 |
| Passed a stage despite gross harm | 0 | 1 | 3 | 0 | 0 | 0 |
| Still called healthy despite gross harm | 1 | 5 | 4 | 4 | 3 | 2 |

A release is neither missed nor unfinished if the operator replaces it or rolls it back before a verdict is due. That happens to about one good release in five, and one sick one in ten.
Harm is gross if the release lowers the score by 0.15 on a tenth of its boats, and on at least three, and shore has their reports.

Most of the misses are releases that harm only some boats, or, in fleets too small for a holdback, that fail only at a later time of day.
[The journal](440-stories-that-draw-more.md) lists the kinds of wrong verdict, and compares the counts with those of 0.3.0.

With one release to a story (`--random --seed 4054`, as 0.3.0 draws and judges them), the median time from the first harm to the recall is 170 s among 900 boats. It is 220 to 250 s in smaller fleets, but 470 s among six.
In fleets of up to 100, a good release is on 90% of the boats after a median of 11 to 21 minutes.

With `--random --window night`, boats switch only at night. Of 260 good releases in fleets of 12 to 100, 8 were recalled, and
of 260 sick ones 30 were missed. In the same weather with no waiting, the counts were 7 and 34. [The journal](690-a-safe-moment.md) has other windows.

## Rollouts, reverts and starts

`bench/costs.py` measures these, on five seeds of the simulator and one run of real daemons. They are from 0.1.0.
The real daemons ran on a busy machine, and just failed the rig's bound on lag.

| What is timed | Median, s | Worst, s |
|---|--:|--:|
| A rollback reaches the last of 30 boats, during a transfer | 0.9 | 1.4 |
| The slowest boat reverts a 600 MB model | 12.0 | 12.0 |
| The same on a disk that reads 30 MB/s | 26.0 | 26.0 |
| A real daemon in shore's range starts, and its detector has a model | 3.7 | 8.3 |
| The same on a boat that is alone | 20.3 | 20.3 |

## The forecast

The range that shore shows during a delivery held the true time in all answers on a channel, and in 98% on links (95% with 1,000 boats). The range that `publish`
shows held in 113 of 114 deliveries. Those were simulated fleets of 40 to 1,000 boats, with deltas of up to 30 MB and no cap.
`cargo test --workspace --test sim shore_says_when` checks a sample of them.

## Real daemons

These runs use [the rig](../scenarios/rig.md) in place of the radio, with a delta of 45 MB and a model of 46 MB.

`bench/daemons.py` timed 1,000 daemons on links, on 32 cores. In three runs the last boat held the release after 309 to
313 s, and a boat's peak memory was 32 MB.

On a channel, real daemons have come within 5% of the simulator. Each row is one run.

| Fleet | Real, s | Simulated, s | `driftnet-lab rig` with |
|---|--:|--:|---|
| 1,000 boats in drawn waterways, on one machine | 823 | 858 | [`scenarios/canary-channel.toml`](244-three-thousand-daemons.md#a-drawn-fleet-of-1000) |
| 3,000 boats and three shores, of which one loses power, on 26 machines | 964 | 923 | `scenarios/own/three-coasts.toml --seed 2440101 --hosts …` |

`bench/foreign.py --megabytes 45 --networks ns-3 kernel` runs 30 real boats, five hops deep, on networks that other people wrote. These are three runs each, from before 0.1.0.

| Network | Real, s | Simulated, s |
|---|--:|--:|
| A channel on ns-3's 802.11b | 850 to 864 | 851 to 867 |
| Links on Linux's traffic shaping | 295 to 299 | 321 to 323 |

## Large fleets

`bench/large_fleet.py STORY` draws 10,000 boats, up to 30 hops from four shores. Each row is one simulated run.

| Story | Result |
|---|---|
| `rollout --seed 4100001`, on a channel | The last boat holds 45 MB after 945 s, and the rollout is complete after 37 minutes. Reports take 4.3% of a shore's air in the busiest minute. The run takes 81 core minutes and 14.6 GB. |
| `rollback --seed 1000402` | The rollback reaches every boat in 1.3 s. |
| `delivery --radio links --seed 4100002` | The last boat holds 45 MB after 317 s. The run takes 101 core minutes and 12 GB. |

## Several shores

With real etcd and 50 ms between three shores, the next shore confirmed an order 0.3 to 2.1 s after one was killed, paused, cut off, restored or destroyed (15 faults in `driftnet-lab rig`).

These are the simulated seconds until the last of 300 boats holds 45 MB, on one seed. The boats lie along a coast nine hops long, with a shore at each end and one in the middle.
[The scenario keys](../docs/internals/scenarios.md#several-shores) play both measurements.

| The first shore | Channel | Links |
|---|--:|--:|
| Is absent from the start | 625 | 297 |
| Takes the release, and is destroyed as `publish` returns | 643 | 294 |
| Is killed once the boats hold 90% between them | 595 | 293 |

## Tracks

In [`two-tracks`](../scenarios/two-tracks.toml), 200 kB is published a minute after 45 MB on another track. Each figure is from one seed in the simulator, and [the journal](171-tracks-in-the-lab.md) has more.

| Fleet | The last boat has the 200 kB | Two rollbacks at once: last heard | Slowest revert, of a 50 MB model |
|---|---|---|---|
| 100 boats, channel | 27 s | 0.4 s | 1.0 s |
| 100 boats, links | 12 s | 1.0 s | 1.0 s |
| 1,000 boats, channel | 57 s | not measured | not measured |

## Upgrades

`bench/upgrade.py` has real daemons [upgrade their own program](../docs/upgrading.md), on the rig's channel of 2 Mbps at 20% loss. Each row is one run on a busy machine. No detector was reloaded, and no trial of the good release failed.

| Fleet, and release | The last boat holds it | From the order until the last has kept it | The longest trial, of the 90 s allowed | Its rollback |
|---|--:|--:|--:|--:|
| 30 boats, 5 hops; both programs, 16 MB; `--order 'rollout 2 --soak 2m'` | 306 s | 440 s | 21 s | under 1 s |
| 199 boats, 32 hops; a short script; all at once | 16 s | 91 s | 50 s | 3 s |
| 199 boats in a marina; the same | 6 s | 53 s | 27 s | 12 s |

In the simulator, 16 MB reaches the last of the main job's 1,000 boats in 317 s on a channel (one seed). A later release is a delta of 4 to 6 MB for each processor. These sizes are of stripped development builds.

## Holds, logs and signers

These are from `driftnet-lab sim scenarios/own/looked-after.toml --seed 7 --history FILE`, with 1,000 boats, one run each.

| | Channel | Links |
|---|---|---|
| The last boat hears a hold | 2.9 s | 1.9 s |
| One boat's log arrives | 22 s | 23 s |
| Every boat's log arrives | 19 min | 19 min |

Real daemons were timed three times, three hops apart on loopback, on a busy machine. `hold` was confirmed in 15 to 17 s, and `logs` took 10 to 18 s. With the rollout key in SoftHSM, `stage` took 24 to 29 ms.

## History

`cargo test --workspace --test history -- --ignored --nocapture` makes up a year of 900 boats that restart every day and take a
release every week. Shore's file is then 470 MB. These times are of one run of the development build, on a busy machine.

| Question | Rows | Time |
|---|--:|--:|
| One boat at one time | 1 | 12 ms |
| One boat's year, with its health | 1,200 | 23 ms |
| Every boat at one time | 900 | 0.6 s |
| Every boat that ran one version | 21,600 | 0.9 s |

The last two take longer with each further year.

## Commands

`bench/commands.py` times every command, the dashboard, a transfer and a boat's build, at several sizes. With a 600 MB model, `publish` of a 45 MB delta takes 2.3 s, and a boat builds and loads it in 4 s (one run, on 32 EPYC cores).
`publish` of a 450 MB delta takes 105 to 160 MB of memory. On loopback, 45 MB crosses from shore to a boat's disk at 500 to 560 Mbps, or at 360 to 455 on an overloaded machine (three runs each).

`bench/api.py` compares the control socket with [the API](../docs/api.md), on loopback. These are three runs, on 32 cores that were overloaded with other work.

| | Socket | API |
|---|--:|--:|
| `status` | 14 to 22 ms | 49 to 95 ms |
| `rollback` | 24 to 30 ms | 76 to 100 ms; up to 142 ms in a flood of requests |
| `publish` of a 100 kB delta | 0.1 s | 0.2 to 0.6 s |
| `publish` of a 450 MB delta | 7 to 15 s | 15 to 19 s; 11 s with `--base-model` |
| Shore's peak memory for that | 29 MB | 52 MB |

## Against other tools

`bench/race.py` sends 9 MB between real processes, on a network that the kernel shapes to 2 Mbps with 20% loss. These are three runs each, on a busy machine.

| Fleet | Driftnet, s | The other tool, s |
|---|---|---|
| 30 boats, five hops deep | 62 to 67 on links | 91 to 95 for libtorrent 2.0.8, tuned for this network |
| One hop | 48 to 51 on links; 61 to 86 on a channel | 48 to 49 for uftp |

## Faults and attacks

[The journal](257-the-evidence.md) says which commit each check ran on, and lists its failures.

| Check | Command | Result |
|---|---|---|
| Random simulated fleets, with faults, attackers, tracks, shores and weather | `driftnet-lab swarm --from 3200000000 --seeds 5000` | None broke a safety promise, though 19 passed by a stated exception. Three settled late, one never did, and two exceeded a cap by up to a tenth. |
| Bugs planted in the source | `verify/planted-bugs/run.py` | The tests caught all 49. |
| Fuzzing 13 targets for ten minutes each | See [verify/fuzz](../verify/fuzz) | Nothing crashed. |
| 1,000 real daemons through a rollout, the loss of a shore and a recall, with kills, pauses and cuts | `driftnet-lab rig scenarios/own/thousand-shores.toml --seed 4200001` | No promise was broken. The sick release ran on 30 boats, and its rollback spread in 0.6 s. |
| Real daemons, judged from outside | `verify/outside-check/run.py` | Nothing forged ran, and no revert was late. [Some lesser promises were broken](checks.md#open-findings). |
| One captured boat that lies | `driftnet-lab attack` | The worst attack in eight searches made a 4 MB release take 2.95 times as long. |
