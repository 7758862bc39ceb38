# A protocol that can be read, traced and changed

**The problem.** The transfer on a channel had grown by one mechanism for each failure: 36 files and 196 constants, under names of our own, with no trace
and three unit tests. Every module took one `Io`, through which it could reach anything. The same few ideas were written many times over, and an
independent check found that it was those copies that broke in a crowd.

## What we chose

| Question | Options | Choice |
|---|---|---|
| How is "the transfer cannot affect safety" kept? | By review, as before; or by a crate that cannot name a key, a record or a job | The crate. It sees chunks as numbers, and names symbols for the node to send. |
| Where do a strategy's messages live? | In the node's one enum; or in the strategy, as bytes that the node does not read | In the strategy. It costs three bytes a message, and a new strategy then needs no change to the wire. |
| How does a strategy send? | Return a list of actions; or call an `Air` | `Air`. A sender must know at once whether a symbol was ready, and when the queue will drain. |
| How is it tuned? | Constants; or one `Config` that a scenario can set | `Config`. Every table in [58](58-delegates.md) came from `--set`, with no rebuild. Limits that a liar must not pass stay constants. |

[The egress](55-one-egress.md) and shore's crate were done in the same step. [The old words](words.md) has the renames.

## Checked

The moves and renames replayed nine histories byte for byte. The new transfer draws its own random numbers, so it was raced against the code before it,
on **four seeds, not the ten that we meant to run** (mean seconds; `links` was raced only for [the egress](55-one-egress.md)):

| | Strait, 6 MB | The same in a storm | Capped square | Line, 45 MB | Isles, 45 MB | Strait, 45 MB |
|---|---|---|---|---|---|---|
| Before | 127.6 | 160.2 | 683 | 853 | 873 | 854 |
| After | 127.2 | 161.8 | 648 | 849 | 872 | 854 |

A reader who had not seen the code explained the election from [the two pages](../docs/internals/transfer.md) and the source, and added a strategy that floods blindly. It took one
new file and two lines, and delivered at the first try.

## What failed

- **It is not smaller.** Without tests and comments the protocol had 10,570 lines when the round began, 12,134 after the safety fixes, and 12,884 after this. The boundary
  costs about 400 lines, and sharing small types saved far less than we guessed. With the work that followed it has about 13,900.
- We dropped a check on how often a neighbour's beacons are heard, as it evicted real neighbours in a crowd. A liar that repeats beacons to boats that cannot hear each other then stalled a
  release for 250 s against 50: the wrong sender kept winning. Now a boat that reports nothing of three of a sender's rounds weighs a tenth with that sender. The worst of 24 seeds took 72 s.
- `cargo-mutants` has been run on all of the transfer's pure parts, and on [four fifths of the rest](#mutants).

## What each switch is worth

Mean seconds with it on, and off. The tests for the first four rows came with them, and those for the rest [later](#a-test-for-each-switch).

| Switch | Where | On | Off |
|---|---|---|---|
| `follow_worst_delivery` | a storm far from shore | 161 | 177 |
| `learn_interferers` | a square, sense 1.8 | 196 | 228 |
| `progress_check`; pull's | one greedy boat | 78 | 113; 117 |
| `promise_check` | four liars | 129 | 252 |
| `duty_cycle` | a thin fleet; copies on the busiest link | 2.3 at first, now under 2 | 2.8 |
| `cached_estimate` | three releases at once | 65 | 84 |
| `limit_clock_slew` | one boat that alters numbers | 93 | 107 |
| `subtree_weights`; `xor_coding` | ten fleets; time over the yardstick | 1.16 | 1.21; 1.18 |
| `confirm_schedules` | one boat that sends garbage | 96 | 102 |
| `pull_when_starved` | four attacks and faults | no difference | |

## A test for each switch

Each test runs with the switch on and off. Four are in `sim`, and were then tried on other seeds. The range is over sets of three seeds, the test's own among them.

| Switch | Where | What is compared | Off over on | The test asks |
|---|---|---|---|---|
| `xor_coding` | One cell, where five boats are each cut off for 8 s in turn | Time | 1.27 to 1.38, eight sets | 1.15 |
| `duty_cycle` | The thin fleet | Copies on the busiest link, in the worst seed | 1.56 to 1.63, six sets | 1.15 |
| `hidden_sender_backoff` | Plain pull on a square, a cap of 0.2, sense 3 | The busiest radio's share | 1.38 to 1.69, eight sets | 1.25 |
| `cached_estimate` | Five releases at once, sense 2 | The frame time of schedules | 1.32 to 1.55, six sets | 1.1 |

One seed was not enough for two of them: it gave as little as 1.00 for `duty_cycle`, and 1.12 for `cached_estimate`.

The other four have only unit tests, since no small fleet showed them by a margin that a test could rest on. Those show that the switch does what it says, and not that a fleet needs it.

| Switch | Where we looked | Mean seconds on, and off |
|---|---|---|
| `limit_clock_slew` | A strait with one boat that sends garbage; twelve seeds | 110, 122; but the ranges overlap, 97 to 123 and 108 to 135 |
| `subtree_weights` | Eight fleets of 35 to 76 boats; four seeds each | From 2% quicker without it to 5% slower |
| `confirm_schedules` | That strait; and six other attacks, on four seeds | 110, 112; from 2% quicker without it to 3% slower |
| `pull_when_starved` | Four attacks, two slow disks and a nearly deaf relay; four seeds each | The same to the second in five, and within 3% either way in two |

**The last two have still not earned their place in a fleet.** The backoff does not make plain pull keep its cap either: with it on, four of twelve seeds went over 20%, the worst
to 30%, against 30 to 35% without it. With `tdma`, the default, the same twelve stayed under 16%.

## Mutants

`cargo-mutants` 27.1 makes one small change at a time, and runs the crate's own unit tests. [The guide](../CONTRIBUTING.md#tests) has the command. A mutant is *unviable*
if it does not compile, and one that hangs a test counts as caught. The tool leaves functions named `new` alone, so the layout in `Round::new` is not covered by these counts.

**The pure parts** missed 295 of 682. The guard had no test of its own, and the election's tests checked who wins but not what is said. With new tests they miss 36 of 736, which includes
the code for signed talk that came in between.

| In `tdma` | Caught at first | Missed | Caught now | Missed | Unviable |
|---|---|---|---|---|---|
| `clock` | 23 | 12 | 42 | 1 | 3 |
| `delegates` | 27 | 28 | 52 | 3 | 3 |
| `delivery` | 10 | 12 | 27 | 2 | 3 |
| `duty_cycle` | 13 | 2 | 14 | 1 | 1 |
| `election` | 79 | 85 | 159 | 11 | 8 |
| `guard` | 9 | 97 | 130 | 9 | 4 |
| `interferers` | 18 | 3 | 19 | 2 | 0 |
| `latency` | 49 | 14 | 60 | 3 | 1 |
| `limits` | 19 | 12 | 31 | 0 | 3 |
| `plan` | 46 | 14 | 57 | 3 | 0 |
| `round` | 48 | 10 | 58 | 0 | 15 |
| `subtree` | 20 | 0 | 20 | 0 | 0 |
| `utility` | 26 | 6 | 31 | 1 | 0 |
| All | 387 | 295 | 700 | 36 | 41 |

Of the 36, 24 turn `<` into `<=` or `>` into `>=`, mostly where the two sides are never equal or a tie does not matter. Four change a fine correction to the latency or to an interferer's limit.
The rest are small gaps: which of two ranks volunteers, how high a revision may be, who counts as the teller of the worst delivery, three conditions in the guard, the end of the loop that adds chunks to an XOR, and `Utility::begin_round`.

**The other files** were run in random order for as long as there was time, and missed 1,125 of 1,413. Most have no unit tests, since what they do shows only in the node's tests and in `sim`, which take too long to
run for each mutant. So a miss here says that no *unit* test notices, and whether any other does is not known.

| File | Caught | Missed | Unviable | Not run |
|---|---|---|---|---|
| `chunks` | 7 | 6 | 2 | 8 |
| `config` | 2 | 5 | 0 | 4 |
| `cut` | 0 | 10 | 0 | 0 |
| `payload` | 2 | 9 | 1 | 5 |
| `pull/adverts` | 2 | 32 | 4 | 11 |
| `pull/bursts` | 20 | 10 | 11 | 15 |
| `pull/contention` | 0 | 50 | 14 | 16 |
| `pull/mod` | 9 | 71 | 10 | 35 |
| `strategy` | 2 | 5 | 1 | 1 |
| `tdma/arrivals` | 33 | 46 | 7 | 25 |
| `tdma/beacons` | 17 | 10 | 0 | 5 |
| `tdma/coordinator` | 56 | 45 | 3 | 20 |
| `tdma/member` | 29 | 154 | 5 | 53 |
| `tdma/messages` | 7 | 11 | 0 | 3 |
| `tdma/mod` | 15 | 82 | 16 | 23 |
| `tdma/peer` | 33 | 50 | 0 | 21 |
| `tdma/prediction` | 0 | 6 | 0 | 2 |
| `tdma/probe` | 0 | 61 | 9 | 17 |
| `tdma/samples` | 17 | 9 | 2 | 6 |
| `tdma/timing` | 19 | 82 | 4 | 22 |
| `tdma/topology` | 18 | 43 | 9 | 19 |
| `tdma/transmit` | 0 | 96 | 0 | 27 |
| `unicast/downloads` | 0 | 64 | 6 | 27 |
| `unicast/mod` | 0 | 20 | 8 | 11 |
| `unicast/needs` | 0 | 26 | 4 | 5 |
| `unicast/offers` | 0 | 40 | 13 | 18 |
| `unicast/uploads` | 0 | 82 | 13 | 26 |
| All | 288 | 1,125 | 142 | 425 |

## A second try at less code

We read all of `node`, `shore`, `base` and `unicast` again, to take 1,300 lines out of them. **We took out 204, and moved 13 to the daemon.**

| What was written twice | Now |
|---|---|
| A station wrapped each of the node's calls, and shore had its own queue of outputs | It derefs to the node, and shore acts on notices before the next call. One queue serves both. |
| The router passed ten calls on to its halves, and reports back up | It only dispatches. |
| An order became a `Decision` of the same shape, and three places wrote a record's audit entry | An order is obeyed where it is read, and one place writes the entry. That showed [a bug](bugs.md#while-making-the-protocol-smaller). |

78 histories are the same to the byte: 30 fresh seeds of the swarm, 37 that it once failed, and eleven of rollouts, rollbacks and attackers. The first form changed
one of them, because the simulator hands in an order before it polls.

**Our wrong guess was that later rules had made earlier ones needless.** With 17 small mechanisms off at once, only four tests failed, among the node's, `sim`'s and the kept scenarios.
We gave nine of the rest, and two of unicast's settings, runs of their own. Several looked useless on the first fleets that we tried, and earned their place on another.

| Switched off | Where it shows | On | Off |
|---|---|---|---|
| Unicast's call after a failed download, and its list of chunks being decoded | 20 liars in the anchorage; mean of six seeds | 28 s | 45 s |
| Five offers at most to a boat that does not answer | 40% of the bay killed; the three seeds of six that could finish | 105 s | 143 s |
| Unicast's pacing | The bay; six seeds | 88 s | 95 s |
| Unicast's `promise_check` | 20 liars in the bay; the five seeds of six that could finish | 105 s | 110 s |
| | A provider that is always first to offer, and never delivers | 2 s | over 30 s |
| Putting off a want that another boat has just made | The anchorage under a cap of 0.2; the busiest radio in six seeds | 18% | 25% |
| Dropping a reply that another boat has just sent | The same | 18% | 22% |
| Pushing a small new record unasked | A stage crosses the isles on `links`; four seeds | 2.9 s | 5.4 s |
| Answering a want that is for anyone | A revocation crosses the anchorage; four seeds | 3.0 s | 4.1 s |
| Spare deltas wait while a more urgent stream is sent | 18 kept scenarios on `channel`, until settled; 49 runs | 332 s | 402 s |
| Proxy fetches wait for a delta that is moving | The same | 332 s | 347 s |

The last is within the noise. Nothing was deleted. The call, the limit on offers and `promise_check` now have tests. These had no run of their own: turns among streams
beyond the third, displacing queued replies, a batch that gives way, the alarm at two symbols in one place, and remembering a crowd that has gone quiet.

**Not done, since it would be shorter and no simpler.** One context for the activator would save about 45 lines of parameters, and hide which steps may change the installed versions.
Only the operator's tools build a rotation, but moving those 90 lines would delete none. `BitSet` and `BoatMap` are ours [for speed](57-what-a-run-costs.md).

**One of each?** There is one `backoff`, one table of neighbours, one count of hops to shore, and one `crowd::speaks`. Four things stay beside them:

- The search counts hops too, but to a model. It keeps a next hop while that is at work, where reports draw a new one for each batch.
- Unicast keeps what each neighbour last said that it needs, for each stream, and counts unanswered offers there.
- The flood takes its crowd to be the neighbours heard within a minute, and not the remembered crowd, which made-up names can keep large for longer.
- Progress reports go by the lowest number in a neighbourhood, and not by chance, so that the same boats report at every mark.

## A third reading

We read `node`, `shore` and `base` once more, this time for whole mechanisms that do one job twice. **We found none that could go.** These were judged by reading, and not by runs.

| Seems to overlap | Why both stay |
|---|---|
| Relayed and flooded reports | A relay can drop the first. The second costs air all over the fleet for each report. |
| Inventories, reminders, and the list of installed versions | A liar can silence the first. The second picks records by chance, so only the third brings a boat far behind its own rollback in time. |
| Three tables of records being fetched | Each keeps made-up offers out of the places of the one before. They share their code already. |
| The search and the proxy fetch | They are one mechanism: the search finds the route, and the fetch uses it. |
| Shore's poll and its test of silence | One asks the other boats whether they are well, and one asks staged boats whether they are there. They share the missing-report list. |

Building a rotation is the only large part that no station uses. It stays, since the node's own tests of stolen keys need it.

What changed is for the reader. The activator's 515 lines are now four files: which change, when it may begin, its steps, and repeated damage. Three counts of what befell one release in a row are one type.
Two things were called `Route`, and one is now `Upgrade`. Sixty histories, picked for bad detectors and corruption, are the same to the byte. **That added 61 lines,** mostly imports, and the mend for shore's disk added 32.
