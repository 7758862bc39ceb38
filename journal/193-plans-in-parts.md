# A plan is a list of XOR-coded parts

## The problem

In `swell` a quarter of a turn's listeners get only part of the chunk. A plan had plain top-ups and one main share, and only that share could be XORed. Two listeners that were short of different chunks were often topped up one after the other.
Nor did a plan know that a listener which had finished one chunk could use that chunk XORed with the next.

## The change

One greedy rule replaces the two for sharing out a round and for choosing its XOR. It picks the best set of chunks, sends it until a listener finishes, and picks again for the needs that are left.

| The model, in seconds; three to five runs, good to about 10 s | `rough` | `swell` |
|---|--:|--:|
| The old plans | 972 | 875 |
| The winner alone plans again, in 6; 12; 20 equal parts | 949; 946; 943 | 810; 805; 816 |
| Twelve parts, with no bonus for a chunk that is nearly whole | 980 | 843 |
| Parts of at least a sixth of a round, in the bids too | 947 | 826 |
| **The same, with each set valued by its next frame** | 936 | 814 |
| That, with 40 more frames for each top-up | 954 | 833 |
| That, with a short turn stretched up to four times | | 819 |

The calm archipelago took 801 s in the model, as before. Favouring the links with less loss made `rough` 30 s slower under the old plans.

In `sim` the gain is smaller. One seed of `swell` went from 919 s to 868 s, nearly all of it in the second half of the release, when boats lack many different chunks.
Three seeds of `rough` with 309 boats went from 1,081 s to 1,061 s. Three of `swell` with 249 boats got **slower**, from 901 s to 946 s, though their median boat lost only 10 s. One thin link decides that fleet's time.

## Two things that it uncovered

**A symbol that XORs two lacking chunks was not counted as heard.** Its listener reported loss, or took the sender for absent. Plans in parts make such symbols more common, so they now count.

**The duty cycle held shore back.** Two runs of `swell` in six took 1,031 s and 1,096 s, where the rest took about 845 s. We first blamed a falsely learnt gap, and then a second alarm. The trace showed that shore
had stood aside in 24 of 40 rounds to save copies, though no link carried more than 1.13. The duty cycle counted repeats in rounds, and a round of `swell` is a fifth shorter than usual. It also took a part for a repeat
if only its first chunk was old. The allowance now grows as rounds shrink, and a part is a repeat only if all of its chunks are.

## What it costs

A claim names only the longest part, so neighbours predict less well what each other will get. A listener pays one encoding for each set that it takes out of a chunk, and may now have more of them.
