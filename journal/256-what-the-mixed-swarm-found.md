# What a swarm with tracks, shores and weather found

**The problem.** No seed of the swarm drew weather, and none drew tracks together with several shores. Seeds from 3,000,000,000 now mix all three: a third have tracks, a third have shores, and half have storms. Older seeds keep their stories.

## Where the storms go

Our first storms fell at random times in the first six minutes. Nine of 300 seeds then recalled the story's last release, which is good. That release goes straight to every boat, and in each case a storm came during its soak.
With no boats left to compare with, shore is meant to recall on such a fall, and [the limits](../docs/limits.md#judging-a-release) now say so for a fleet of any size.

So storms now end with the other faults, and the same 300 seeds recalled none. An independent check agreed that the first expectation was wrong, and pointed out what the second gives up.
**The swarm shows that storms break no safety promise, and says nothing about false recalls in a storm.** `driftnet-lab verdicts` measures those.
Seed 3000000039 settles late, with 19 MB to send through a capped radio of 1 Mbps. It is among the 60 seeds that the tests play, as an expected failure.

## Silence had no baseline

In seed 3100003037, shore recalled a good release 0.2 s after staging it, because "5 of 5 staged boats went silent". No boat even held it yet.

Every other measure counts from the stage, but a boat named each group mate that it had ever lost. We tried the plainest story: six boats of 100 die, and six minutes later a release is staged to all.
It was recalled on one seed of three, and on none of three with a rollout. Any fleet that had lost a few boats could have met this.

| Option | Result |
|---|---|
| Shore ignores silence for two minutes after a stage | Not built. Dead boats stay dead, so this only delays the recall. |
| Shore counts only boats that it has heard since the stage | Not built. A release can kill a boat as it loads, before the boat has reported. |
| A witness forgets its lost mates at every stage | Not built. An extra draw would erase the evidence that caused it. |
| A witness names only mates that were still there when the newest release was first staged, and shore believes only witnesses that know of the release | **Chosen.** No format changes. |

We first took "still there" to mean "not yet lost", which allows two minutes. Seed 3100003427 was still recalled, since its boats had sailed apart just under two minutes before. It now means heard within 60 s, which is two of the slowest hellos.
Boats that sail apart after that moment can still cause a recall, if shore has no report from them for two minutes. A newer release also ends the evidence of silence against an older one.

In the model of 900 boats, seed 4053 gave 2 wrong verdicts before the change, and seed 4054 gave 4 after it. Earlier seeds gave 2 to 6, so we see no effect, but we did not play one seed on both.

## A relay could be made to panic

In seed 3100000921 a daemon ended on the store's assertion that a factory version is never removed. The boat only relayed one of the tracks, and had begun a factory version that it then no longer needed, most likely fetched for a neighbour.
The clearing of unfinished versions dated from when every boat had every factory version. It now leaves them alone, as it does finished ones, at a cost of at most one model for each track.

The three stories are in `crates/lab/tests/found`, and each fails without its fix.

## Left open

In seed 3200000102 a good version and then a broken one both failed to load while the boat's detector was down. A boat retries only its latest failure, so it stayed on an old version. The program from before the tidying does the same.
`driftnet retry` is the remedy, and the limits say so. The other failures are late fleets and broken caps, which [entry 257](257-the-evidence.md) lists.
