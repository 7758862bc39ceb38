# 179. Are the changed tests as strict?

A test may be replaced only by one as strict, and someone who did not write the change must check that. This entry is an independent check of
everything from f5e42a60 to 8b96b899, of the flood test in 26069617, and of four tests that changed just before f5e42a60. [The last such check](107-are-the-tests-as-strict.md) covers earlier changes.

I read the diffs of every existing test, test module, scenario, vector, fuzz target and CI step, and of the lab's checker, director, radio, disk and attackers.
Where a test asked for less, I put the demand back and ran it. **Seven checks had become weaker. Six were mended, and the product passed every demand that was put back.**
No existing scenario file changed, no seed moved, and no test became an expected failure.

## What was weaker

| Check | What it had lost | What was done |
|---|---|---|
| `a_voucher_needs_a_key_that_the_root_has_licensed` | It kept its three assertions, but the test now joined the licence to the signature by itself. So it no longer ran the code that does so on a boat. | `a_voucher_counts_only_with_its_senders_proof` gives a boat those three vouchers, one with no proof, and one under another boat's licence. |
| The simulator's check of a delivery | It read chunks through the store, and trusted the store's check of their hashes. | The lab compares the hashes itself again. |
| The simulator's check that a sealed frame opens | It went from every frame to one in 64, which can miss a rare message. | Tests check every frame again, except plain symbols. Those all have one layout and were most of the cost, so they stay at one in 64. |
| `three_hundred_canaries_keep_their_priority_…` | The new story is stricter for a boat that hears shore's list, but the old boat, which hears none, was gone. | That story is back beside it. It ends at 2,000 s, where the timers say it must, and not at 1,500 s. The old test was indeed a coin toss: on seven seeds its report came between 1,380 s and 1,587 s. |
| `any_one_field_out_of_bounds_…` | A schedule that has expired is now allowed, [by design](122-a-lease-for-any-depth.md), and a new test covers the lease. But the old rule also bounded the clock, and nothing in the crate tested the bound that took its place. | One assertion was added. |
| `is_recalled_short_of_the_next_stage` | Besides the known change from four minutes to five, it no longer asked for exactly two draws, or that the recall names the cause. | Both are back. The recall takes between 255 s and 300 s, so the four minutes remain an expected failure. |
| `no_relay_on_a_thin_fleet_…` | The default is still held to two copies on the same 24 seeds. But the test no longer asks that turning `duty_cycle` off breaks that limit. | Nothing, because [it no longer does](114-searching-for-better-bids.md). Only unit tests now cover the mechanism, and no test shows that it pays for itself. |

## What is as strict

| Check | Why |
|---|---|
| `a_boat_hands_on_what_is_behind_it_…` | It is still an exact equality. One number follows a retuned power. |
| `a_provider_that_lets_a_boat_down_makes_way` | The exact times of 2 s and 10 s stand. Being on order after 25 offers of 30 is a fair successor of being taken up four times. |
| The cache of signatures | It keeps only signatures that passed, each under its whole key and message. The daemon never turns it on. |
| The tests of signed talk, the bench, the vectors and the outside check's thief | They follow the new messages, with the same assertions. No vector of a stored record changed. |
| The two tests in `detector_takes_part` that raced with a recall | Only the moment of publishing moved. A third test there still publishes after the failure. |
| `a_model_that_fails_to_load_is_tried_once_…` | It is stricter. All twelve boats must try while shore is down, no boat may try twice, and the release must be recalled. |
| The lab's radio, disk and checker | No loss, rate, cost of a sync, limit or excuse changed. The lab groups commits by the daemon's own rule. The excuse for corruption still covers only the chunk that was struck. |
| The lab's attackers | The schemer's bids follow the higher scores, and it has one more lie. An attacker now starts to sign its talk when it first hears that the fleet is wary. |
| The flood's measure of memory | It now leaves out the program's code, and allows 12,000 kB of data where f5e42a60 allowed about 12,300 by its author's measurement. On a channel I measured 11,444 kB, and 15,836 of 16,000 by the old measure. So both pass, though on today's larger program the new one leaves 400 kB more room. |
| `a_boat_that_was_paused_does_not_blame_its_provider`, the swarm's story 311347 | Both are stricter. The first takes the worst of 16 seeds, and the second is no longer excused. |
| `a_kind_or_a_format_of_a_later_release_…` | Format 3 now exists, so the unknown format is 4. |
| The outside check | No existing check changed. The wording of promise 86 went from "each" boat to "nearly all", which is what the manual already said. |
| All the others | Only types, names and the shapes of messages changed. |

## What was left

- A fault with `together = true` can come late. The lab lists 16 disks every 20 ms for chunks that share a file. So `shore-vanishes` may spare shore for
  up to 1.3 s with 1,000 boats, and 0.14 s with 100. That is worked out from the code, not measured. A chunk in a file of its own is seen at once.
- Encoding has a lane of its own, as it has in the daemon. The lab charges each lane separately, so a scenario with a slow processor now decodes and encodes
  at once. A boat with one core could not.
- The new tests of three real shores pass over the radio's complaint of lag, as the older tests on the rig do. That hides no broken promise, lost order or
  unmet expectation, because the list of complaints must be exactly that one. But on a busy machine a strike may miss the step of an order that it aims at,
  and nothing checks where it fell.
- The rig looks for a boat's fallback only on the default track. The simulator looks on every track.

## Planted bugs

| Bug | Caught by |
|---|---|
| A voucher counts with no proof, with any signature, or under another boat's licence (three bugs) | The new tests of vouchers |
| Hearing a renewal again extends the lease | `a_lease_runs_from_when_its_renewal_arrives_and_only_once` |
| A schedule's clock has no bound | The added assertion, and no other of the crate's 147 unit tests |
| A provider that lets a boat down is not passed over | Three of the four tests of providers |
| The only provider is refused for being slow | `but_a_slow_provider_is_kept_…` |
| The process leaks 1.2 MB over the flood | The flood on a channel, at 12,824 kB |

## Wrong guesses

I thought that a banned boat's vouchers now counted, because that check had left `Verifying::hear`. It had only moved to the caller.
I also expected loosened limits, as the last check found. This time the numbers stayed, and the losses were checks that had stopped running the product's
code or had begun to trust it. A comparison of assertions alone would have missed both.
