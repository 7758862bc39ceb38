# Why a large fleet on links is slow to simulate

**The problem.** A run of 10,000 boats on links played under 90 s of a delivery in nine minutes, whereas a channel played all 936 s. Runs of 1,000 boats also limited every experiment on the transfer.
Any speed-up had to leave each seed's history as it was, and keep every check.

## The cause

Nothing is stuck. On a channel one frame serves dozens of listeners, and a boat sends 0.08 copies of the release. On links it sends 1.36 copies, so 10,000 boats send over 400 million frames.
The radio draws all its losses from one stream of random numbers, so **one thread must carry every frame, in order,** while the other threads wait. Ten minutes leave that thread about a microsecond for a frame.
Between two windows the boats push the radio's state out of the cache, so most of its time goes on cache misses.

The radio also kept three bit sets for each station, each as long as the fleet. It scanned them, and allocated one afresh, for every frame. So a frame cost more in a large fleet than in a small one.

## The first pass

| Change | Share of the samples that it aimed at |
|---|--:|
| The radio keeps short lists in place of the bit sets, and works out range from positions | `Links::step` fell from 7 to 3.5%, early in a run of 10,000 |
| Each thread gathers what its boats sent, and all threads sort it | Not measured alone |
| The lab does not visit a boat's tracks after a symbol, or at the start of an undisturbed turn | 5% on a channel |
| A process that plays one scenario never frees its codewords, so symbols need no reference counts | 3% on links |
| A boat finds the chunks that it lacks by whole words. Real boats gain this too | 2.6% on links |

They were timed together, in turn with 6c45c0b3 on a quiet machine of 32 cores. These are core seconds on one thread for the archipelago, on seeds 50, 51 and 52. Every pair had the same history.

| | Before | After |
|---|--:|--:|
| 8 MB on a channel, dev build | 68, 62, 60 | 60, 65, 53 |
| The same, release build | 54, 45, 52 | 51, 53, 45 |
| 3 MB on links, dev build | 74, 67, 70 | 64, 70, 62 |
| The same, release build | 58, 54, 53 | 50, 55, 46 |
| Seconds of 32 cores for the first 30 s of a delivery to 10,000 on links, one run | 35 | 26 |

**For 1,000 boats the gain is 2 to 8% in the mean, which is within the noise.** The profile is as flat as [the](57-what-a-run-costs.md) [earlier](154-a-cheaper-simulator.md) passes left it.
We had guessed at 15 to 25%, by adding up shares. A cache miss that is removed from one function often turns up in the next that reads the same memory.
We had also guessed that a release build would be far quicker than a dev build, and it is only a fifth quicker.

## The second pass

The serial thread was still about a fifth of all the time in a run of 10,000. It now reads its state in order before each window, so that the cache misses overlap. It also keeps a small array of who is sending, and leaves the freeing of lost frames to all threads.
Side by side on 1,000 boats, the radio's seven costliest functions fell from 7.5 to 5.8% of the samples, with the same history. The three changes were not timed apart.

## What is left

**No run of 10,000 boats on links has finished.** After the first pass, a dev build on a busy machine used 2,400 core seconds and 7.8 GB to reach a little over 120 s of the delivery, and we stopped it.
On the quiet machine, the second 30 s of the delivery took over 36 s. So the aim of ten minutes is probably still missed. The second pass was not timed at that size.

The serial thread can go only if each link or region has its own stream of random numbers. That changes every history, so we did not try it.
