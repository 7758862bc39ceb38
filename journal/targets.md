# The targets, and where each stands

Times are seconds until the last boat holds the release, in the simulator unless a row says otherwise. They are on seeds that nothing was tuned on.
The main job's figures are from 59175bbd, and entries [235](235-the-channels-final-figures.md) and [238](238-links-and-large-fleets-at-full-size.md) have their runs and rooflines.
"Before" is 0.1.0's figure, unless the linked entry played f5e42a60 on the same seeds.

## Since 0.4.0

| What | 0.4.0 | Now | Target | State |
|---|--:|--:|--:|---|
| The main job on a silent channel, mean of 30 fresh fleets (ten kinds, seeds 95001 to 95003), timed in turn | 818 | 820 | No slower | Met, within the spread between seeds |
| [The same after the work beside vessel control](900-where-the-time-goes-beside-control.md), on 30 more; two radios, on 8 | 818; 460 | 810; 459 | No slower | Met |
| [Beside `even` 5%](900-where-the-time-goes-beside-control.md#old-and-new-in-turn), 30 fresh fleets: mean; slowest | 1,787; 2,193 | 1,825; 2,304 | 1,750; 2,200 | Missed, and slower than before. With gates, 1,173 for 1,114 |
| Beside `even` 10%, mean of four | 2,738 | 2,631 | 2,500 | Missed |
| [Beside 5%](900-where-the-time-goes-beside-control.md#the-hard-cases), one run each: a cap; restarts; half the rate; the sea | 4,534; 2,772; 5,719; 3,143 | 3,403; 2,521; 3,941; 4,804 | 2,400; 2,400; 3,600; 2,500 | All missed. The sea is much slower, and so is physical air |
| Control's limits and two copies, in every run at up to 10% | | | Every run | Missed in 6 of 30 at 5%, in all four at 10%, and in most hard cases |
| [1,000 real daemons beside 10%](901-the-main-job-beside-control-on-real-daemons.md) | | 2,496 | The simulator's 2,477 | Met in one run, within control's limits and the bound on lag |
| Cases of the independent checks that hold, of 289 | | 270 | All | Missed. One is wrong, and the other 18 are of causes 34 and 38. That of a slow radio has held since |
| [Wrong verdicts](820-staged-is-not-loaded.md#wrong-verdicts) in about 2,000 releases: 12 boats; 100; 100 with a past | 235; 74; 58 | 237; 72; 64 | No size is worse | Missed, and 900 boats were not measured. With holds and pauses, 12 boats have 195 for 229 |
| [Seconds until 1,000 boats have heard the pause of a rollout](860-a-pause-that-travels.md#speed-and-cost), three seeds | Never | 0.4 to 1.7 | As for a rollback, 0.7 to 1.8 | Met |
| [A question about a year of 900 boats' history](840-a-history-with-no-short-cuts.md), in seconds | 0.18 to 0.70 | 0.84 to 1.46 | 1 | Missed. The quicker answers were wrong |
| `.ci/run` on 32 cores, in minutes, with the old releases already built | About 23 | 25 | 15 | Missed. [Real daemons now have the machine to themselves](850-ci-gives-the-daemons-the-machine.md) |
| Every bound is reviewed, and tested at its limit | | | All crates | [Partly met](890-the-table-of-bounds.md) |
| A pause of deliveries starves nothing; the gate and the radios at their limits; honest tests | | | | Not begun. They are causes 34, 38 and 39 in [the table of bugs](bugs/README.md) |

## From 0.3.0 to 0.4.0

The sections after this one are from 0.2.0. Loss is the points that a delivery adds to other traffic's loss in its worst minute.

| What | 0.3.0 | Now | Target | State |
|---|--:|--:|--:|---|
| [The main job on a silent channel](713-the-main-job-against-two-old-versions.md), mean of 40 fresh fleets, timed in turn | 830 | 825 | No slower | Met. The first whole version takes 1,830 s, for 832, on 30 more |
| Fresh fleets over 900 s whose yardstick is under 820 s | | 0 of 70 | None in 100 | Met on too few. Two with higher yardsticks take 935 and 1,134 s, and [some outposts cannot beat 980](711-the-fleets-that-got-no-timetable.md) |
| Any fresh fleet, against its yardstick | 1.30 | 1.37 | 1.15 | Missed by 11 of 30, all of them under 900 s. The two figures are of different fleets |
| [Beside other traffic](780-the-figures-of-0.4.0.md), `even` at 5% on ten fresh fleets: mean seconds; worst loss | 1,777; 29, on other seeds | 1,932; 2.6 | 1,600; 3 | Seconds missed. All keep the limit on loss, but in two the worst boat loses over ten points, and three carry over two copies |
| The same with gates | | 1,114; 2.0 | 1,100; 2 | Seconds missed narrowly. All ten keep the limit on loss, but [an earlier survey](700-a-storm-of-reports.md) still loses 3.2 |
| `even` at 10%. This row and the next three are four of those fleets, and the figures for 0.3.0 are from the archipelago | Over 7,200; 42 | 3,228; 3.1 | 2,400; 5 | Seconds missed. All carry over two copies, and one carries 3.36 |
| `relayed` at 10% | 1,663; 95 | 3,407; 5.5 | 2,000; 5 | Missed. One of the four is over the limit on loss |
| With gates, `even` at 10% | | 1,651; 2.1 | 1,400; 2 | Missed. One of the four is over the limit on loss |
| With gates, `relayed` at 10% | | 1,723; 1.7 | 1,200; 3 | Seconds missed. None of the four is over the limit on loss |
| [Loss while boats restart forty at a time](732-faults-and-power-cuts-on-many-machines.md), at 5% | | 8.8 | 3 | Missed, on real daemons and in the simulator, for a cause that is not traced |
| [Other traffic in frames of 1,400 bytes](630-what-yielding-got-wrong.md), on 100 boats: loss | 25 | 1.7 to 2.3 | 3 | Met, but such frames wait up to 130 ms for a hop, for 80 |
| The breaches of the cap, 20.52 to 20.55 | | | None | [Partly met](560-one-account-with-a-limit-that-varies.md). Rollbacks in a crowd, and fleets with unset clocks, still break it |
| [Other traffic's round trip on links](561-a-short-queue-on-links.md), in ms: one hop; in a fleet | 261; 289 | 54; 227 | Short | Met for one hop only |
| [A signed order](650-an-order-about-the-air.md) that pauses deliveries, caps them or gives them all the air | | | | Met on 100 simulated boats and a few real ones. [A pause of a minute costs little more than that](770-what-an-order-leaves-behind.md), but a short cap costs three minutes |
| [Two radios](780-the-figures-of-0.4.0.md), 20 fresh fleets: mean; worst | | 447; 522 | 415; 600 | The mean is missed, and [the design's bound](710-where-the-simulated-time-goes.md) is 438 at nine hops |
| Three radios, mean of four fleets | | 331 | 310 | Missed |
| [Two radios](662-where-the-seconds-go-on-several-radios.md), one run each on 1,000 boats: the air of `sea`, without its drift; 10% on the first; the first dies at the peak | | 673; 821; 652 | 900; 900; one radio's time | Met. The second radio's death was not played at this size |
| [A second radio of 11 Mbps on a third of the boats](660-a-further-radio-must-not-slow-a-delivery.md), one fleet | | 682 | 600 | Missed. No run with a further radio was clearly slower than on one, but a pair of boats can carry 2.8 copies |
| An old image of shore, a wrong clock or a copied folder gives no wrong answer | | | None | Partly met. [A frozen shore](530-which-of-two-holds-came-first.md), and [a clone's heir on 0.3.0](520-heirs-holds-and-spreading-doubts.md), leave a case each |
| The same for `health`, `publish` and the dashboard | | | None | The reported ones are mended, but for parts that are printed exactly as a log is |
| [Wrong verdicts](521-the-boats-around-a-fall.md) in 2,000 releases to 900 boats with a past, from 267 fresh ones | 34 | 22 | 5 | Missed |
| Of those releases, the ones that need a person | 43 | 26 to 50 | 20 | Missed. The two figures are two small samples |
| No size of fleet is judged worse | | | | Met for wrong verdicts. Three boats need a person 140 times, for 111 |
| Fleets on 0.3.0 and 0.2.0 take this program at sea | | | | Met on three real daemons, in CI |
| [The main job on 1,000 real daemons](730-the-main-job-on-many-machines.md), on eleven machines: one radio; two | | 858; 498 | Within 5% of the simulator's 840; 418 | Met for one radio and missed for two, mostly because the hosts ran late. Every run failed the rig's bound on lag |
| The same beside 5% of other traffic: with no gates; with them | | 1,881; 1,392 | The simulator's 1,751; 1,227 | Control lost about as much as in the simulator, and the delivery took 7% and 13% longer |
| Crates whose modules form a circle | | 6 | 0 | Missed. The program and shore have none now, and the detector's decisions are still among threads and files |
| `.ci/run` on 32 cores, in minutes | | About 23 | 15 | Missed. The simulations take most of it |
| [A shore with 10,000 boats and 300 rollbacks](621-a-shore-with-a-long-past.md): seconds for `status`; idle share of a core; seconds for a rollback beside 50 clients | | 0.43; 5%; 1.3 to 1.6 | 1; 10%; no wait | Met in one run, in which one boat reports. With no clients a rollback takes 0.8 to 1.1 s |
| [A tenth of the boats restart each minute](722-restarts-looked-like-a-recall.md), against a calm run: 130 boats; 300 | 1.34 | 1.22; 1.35 | 1.15 | Missed. The bound for today's repairs is about 1.15 |
| [Frames that take 0.9 s](721-frames-that-take-seconds.md), against none, on 100 boats: 45 MB; 9 MB | Over 4 | 1.18; 2.3 | 1.5 | Met only for a large delta |
| [A backlog](720-a-queue-that-passed-for-latency.md), against its bytes: on a slow radio; under a cap | Up to 5.5 | 1.27; 1.37 | 1.3 | Met only with no cap. A small model on the slowest capped radio still takes over an hour. [Caps that differ are mended](651-many-probes-and-a-slow-visit.md) |
| [`rough`; `physical`; `sea`; links](723-harsh-air-and-links-measured-again.md), one run each | 970; 1,008; 1,488; 308 | 921; 1,028; 1,610; 310 | 900; 940; 1,250; 275 | Missed, and nothing new was tried |
| [Gateways on a quick backhaul](712-gateways-were-taken-for-liars.md), 300 boats on a fresh seed | | 471, for 531 | 1.1 times the model | Two causes are mended, but the model's fleet was not played |
| [A year of 900 boats' history](680-the-history.md), in seconds for a question | | 0.01 to 0.95 | 1 | Met narrowly, on made-up data. What the entries add to a delivery was not measured by itself |
| [A safe moment](690-a-safe-moment.md), and [two people](691-two-people.md) | | | | Built. Independent checks found faults in both, which are mended |
| A release knows its hardware; pairs; planning | | | | Not begun |
| [The manual](760-a-manual-for-a-newcomer.md), in words for operators | About 35,000 in all | 27,900 | 22,000 | Missed. It has the three recipes, but no newcomer has followed it |
| The factory; one slow boat | | | | `enrol --csv`, `--identity-only`, `--gateway` and `import --stopped` are built. `status BOAT` lacks each link's loss, and during a delivery its report can be minutes old |
| [The outside check](checks.md) keeps every promise on ten fresh seeds | | 8 | 10 | Missed. No forged or rolled-back model ran |
| [Fresh swarm seeds](780-the-figures-of-0.4.0.md#the-other-evidence) that pass | | 598 of 600 | 5,000 of 5,000 | Missed. Before the last fixes, 6 of about 850 failed |
| 1,000 daemons through faults; real power cuts | | | No promise broken | Met in one run each, apart from control's loss and the bound on lag |
| [Fuzzing](740-every-feature-together.md#fuzzing) | | 16 targets | Each for some minutes | Two minutes each, before the last fixes, found nothing |

## The main job on a channel

| Course | Before | Now | Target | State |
|---|--:|--:|--:|---|
| [Forty drawn fleets](235-the-channels-final-figures.md), mean | 899 | 831 | 820 | Missed |
| Those over both 900 s and 1.1 yardsticks | | 2 | 0 | Missed |
| The archipelago, three seeds | 815 | 815 | 780 | Missed |
| `wide-sense`; `swell`; `rough`; `physical`; `sea`, [three seeds](195-the-figures-on-harsh-air.md) | 984; 949; 987; 1,057; 1,500 | 917; 845; 970; 1,008; 1,488 | 880; 880; 920; 980; 1,200 | Met only for `swell` |
| [30 hops; 60 hops](122-a-lease-for-any-depth.md) | 917; 1,360 | 749; 945 | 880; 980 | Met |
| [20 Mbps; 100 Mbps](123-timers-for-a-fast-radio.md) | 180; 79 | 124; 64 | 125; 55 | Just met; missed |
| [A tenth reboot each minute](184-slips-and-reboots.md), against a calm run | 1.41 | 1.34 | 1.2 | Missed |
| [The worst attack found](199-where-a-captured-boat-costs-time.md), against a calm run | 17 | 2.95 | 2 | Missed |
| [A backlog of six deltas](126-a-backlog-as-one-queue.md), against its bytes | 1.73 | 1.30 | 1.3 | Just met for deltas, and untouched for whole models |
| [A crowd of 2,000](155-a-budget-for-reports.md) | Half are never heard | All are heard | Heard | Met |
| [Files that know of the cap](197-the-cap-as-durations.md) | 21 | 8 | 1 | Missed, and seven rules only ask another question |
| A fleet of 1,000 real daemons | | 823 | Confirms the mean | Met, in one run. The simulator took 858 on that fleet |

## The main job on links

| Course | Before | Now | Target | State |
|---|--:|--:|--:|---|
| The archipelago, three seeds | 343 | 308 | 280 | Missed |
| Ten drawn fleets: mean; worst | 388; 455 | 327; 386 | 320; 380 | Narrowly missed |
| [1,000 real daemons](241-the-main-job-on-real-daemons.md), median of three | 403 | 309 | | 0.1.0 was short of CPU, so the true gain is about 10% |
| 20 Mbps; 100 Mbps | 59; 42 | 44; 20.5 | 35; 14 | Missed |
| Real daemons on loopback, in Mbps | 35 | 498 to 556 | 400 | Met on an earlier build. At a load of 240, 59175bbd gave 361 to 455 |
| Five hops, against libtorrent's speed | 1.35 | 1.44 on a busy machine, and 1.53 earlier | 1.6 | Missed |
| One hop, against uftp | 6% slower | 1.5% slower | Level | Missed |
| 600 MB over one hop; nine hops | 3,370 | 3,293; 3,685 | 3,370; 4,044 | Met, on one seed |
| [Memory to publish 450 MB](142-publishing-large-deltas.md), in MB | 916 | 105 | 200 | Met |

## Fitted models

[The results](results-before-0.4.0.md#fitted-models) have every case.

| What | Now | Target | State |
|---|--:|--:|---|
| The detector | 11.9 MB, same mAP | 12 MB, within 0.003 | Met, also over five releases |
| Unchanged answers of sst2; ner | 99.55%; 99.89% | 99.5% | Met, narrowly, and both were tuned on. Three heavily tuned models keep 81 to 98% |
| 601 MB, tuned in every weight | 44.4 MB, in 46 s and 401 MB | 45 MB, in 120 s and 2 GB | Met |
| A station's memory to build it | 20 MB | 22 MB | Met. The exact delta now takes 25 |
| Formats | Both, [in each width](226-fitting-varints.md) | safetensors and ONNX | Met |

## Shores, large fleets and tracks

| What | Now | Target | State |
|---|--:|--:|---|
| Orders are taken again after a shore fails, with real etcd | 0.3 to 2.1 | 30 | Met |
| Losing the shore that took a release, one seed | 3% longer | 10% | Met |
| [10,000 boats and four shores](156-ten-thousand-boats.md): a channel; links; a rollout | 945; 317; 2,234 | 950; 400; 2,400 | Met, in one run each |
| [Reports' share of the air](210-shore-paces-its-reports.md) at a shore, in the worst minute of that rollout | 4.3% | 4% | Missed in 3 minutes of 39 |
| The simulator's cost for 10,000 boats | 13.4 GB, in nine minutes | 16 GB, in ten minutes | Met for a delivery on a channel. Links take 101 core minutes, and were not timed on 32 idle cores |
| The dashboard draws its map of 10,000, from a stand-in for shore | 1.3 to 2.5 | 2 | About met |
| Enrolling, revoking and rotating at 20,000 boats | Work | Work | Met |
| 200 kB passes 45 MB among 1,000 boats, on a channel | 57 | 120 | Met |
| The swarm with shores; with tracks | 500 of 500; 99 of 100 | All | Seed 1000000089 [settles late, and has got later](216-what-tracks-cost.md) |
| Two reverts of 600 MB at once | 18 | 30 | Met on a disk of 100 MB/s, and missed at 55 MB/s, with 32.7 |
| One track's memory, idle; at its peak | 1.5; 13 MB | 1.0; 12.3 MB | Nearly met |

## Upgrades, the API and keys

| What | State |
|---|---|
| [A fleet upgrades its own program and config](213-the-launcher.md) | Met on up to 199 real daemons, with ARM64 under QEMU. The simulator does not play upgrades. |
| Each boat returns from a bad program or config | Met. Power cuts on daemons are kills, and only the launcher's own search loses unsynced writes. |
| A model's rollback during an upgrade, within 30 s | Met, in 10 to 20 s |
| [The API, with tokens for three roles](218-two-ways-into-one-server.md), and [one command to ship](221-publishing-from-elsewhere.md) | Met. `examples/pipeline/run` shows it from another network namespace. Tokens do not expire, and the client uses no proxy. |
| [Keys that are not files](222-keys-outside-driftnet.md) | Met with SoftHSM and a local command. No real HSM or cloud was tried. |
| [Holds and logs from shore](224-holds-and-logs-from-shore.md) | Met. A power cut at shore can lose a log that has just come, and `logs` then exits with 0 without it. |

## The verdict

The figures are from the lab's model on seed 4054, and [entry 178](178-a-sickness-of-some-boats.md) has more. Those of 0.1.0 are from seed 31.

| What | 0.1.0 | Now | Target | State |
|---|--:|--:|--:|---|
| Wrong verdicts in 2,000 stories of 900 boats | 107 | 4, and 2 to 6 on four other seeds | 5 | Met on four seeds of five |
| Of those stories, the rollouts that need a person | 84 | 2 | 5 | Met |
| Wrong verdicts among 3; 6; 12 boats | 501; 288; 260 | 248; 303; 260 | No more than before | Missed for six boats |
| The same among 30; 100; 300 boats | 266; 149; 116 | 201; 91; 38 | No more than before | Met |
| Median seconds to recall a gross fall, among 900; 100; 30 boats | 70; 155; 130 | About 150; 190; 200 | 180 | Met only for the large fleet |
| Wrong verdicts that twelve captured boats of 900 cause, before entry 178 | 3 | 0 | 0 | Met |
| Good releases recalled in 60 severe storms with a captured relay | Not played | 4, and as many with an honest relay | 0 | Missed |
| Longest time on a grossly sick model with `--step-back`, in seconds | No limit | 402 | 600 | Met, but on [the seeds that it was tuned on](77-stepping-back.md) |
| Lines of code | 2,800 | About 4,300 | Far fewer | Missed, and [rules for single stories have come back](75-mending-the-verdict.md) |

Among three boats 385 rollouts need a person, where 26 did. Since [`health` keeps to shore's beat](228-health-on-shores-beat.md), a sudden storm recalled no good release in 100 runs. The severe storms have not been played again.
[Entry 107](107-are-the-tests-as-strict.md) lists the stories that the old judge got right and this one does not.

## The ground

| What | Target | State |
|---|---|---|
| The known wrong answers | Each is mended, with a test | [The 34 reported cases hold](254-the-known-wrong-answers.md), and 1,000 daemons now keep the bound on lag, which no test in CI checks. Nine older cases no longer run as written. [The independent check](checks.md#open-findings) has found other faults, and some are open. |
| Data that 0.1.0 wrote | Opens whole | Met, on [fixtures from that program](89-old-data-always-opens.md) |
| Seams | `Track`, an ordered log, and one type for both places | Met. `store` still reads the checkpoints that 0.1.0 wrote, and `Shore::on_track` [swaps fields in and out](170-tracks-and-labels.md). |
| `.ci/run` on 32 cores | 15 minutes, for 36 | Met: 607 s on a clean clone of 1ca9c822, with Cargo's downloads and the system's packages already there |
| Outside checkers | One | [Met](103-one-outside-check.md) |
| Activation | A choice, steps and a watchdog | [Met](227-untangling-activation.md), with the same histories and no fewer lines |
| The manual | 700 words in the README, and 25,000 in docs/ | Missed. The README has about 760 words, and [docs/ has 29,500](253-the-manual-in-plain-sentences.md), for 51,000. |
| Names, timers and folders | As in the best code of the field | Each part has a table of timers, and `shore` has folders whose imports run one way. The code grew by over 1,000 lines, mostly of comments, and little was found dead. |
| The evidence on one commit | 5,000 swarm seeds, fuzzing, and 1,000 and 3,000 real daemons | [Gathered](257-the-evidence.md). It found two bugs, and only part of it was repeated after their fixes. |
