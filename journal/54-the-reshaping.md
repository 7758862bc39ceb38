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

A reader who had not seen the code explained the election from [the two pages](../docs/transfer.md) and the source, and added a strategy that floods blindly. It took one
new file and two lines, and delivered at the first try.

## What failed

- **It is not smaller.** Without tests and comments the protocol had 10,570 lines when the round began, 12,134 after the safety fixes, and 12,884 after this. The boundary
  costs about 400 lines, and sharing small types saved far less than we guessed. With this round's later work it has about 13,900.
- We dropped a check on how often a neighbour's beacons are heard, as it evicted real neighbours in a crowd. A liar that repeats beacons to boats that cannot hear each other then stalled a
  release for 250 s against 50: the wrong sender kept winning. Now a boat that reports nothing of three of a sender's rounds weighs a tenth with that sender. The worst of 24 seeds took 72 s.
- `cargo-mutants` has not been run on the transfer.

## What each switch is worth

Mean seconds with it on, and off. The first four rows have a test that compares the two.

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
| `pull_when_starved`; unicast's `promise_check` | four attacks and faults; one liar | no difference | |

The last two rows have not earned their place, and `hidden_sender_backoff` was not tried. They stay until a wider search has failed to find their use.
