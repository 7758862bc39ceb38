# Tracks in the lab, and a small release passing a large one

## The lab

The director keeps its knowledge once for each track, and the checker and the report run once for each, on the history without the other tracks' lines. So no promise had to be written again.

The swarm's seeds from 1,000,000,000 draw a story as before, and then deal its releases out among two or three tracks with other dice. Earlier seeds keep their stories.

Groups become labels only in a scenario that has tracks. Labels change how canaries are drawn, so doing it everywhere would change the run of every pinned seed.

## Passing a large release

**The problem.** A 200 kB release must reach every boat within two minutes, while 45 MB is moving on another track.

The first try only put the smaller release first among a boat's wants. That failed, because a provider on links serves whoever lacks the most, and on a channel a guest never outweighs its host.

Each strategy could have been given a weight for urgency. In place of that, a boat stops asking for a release while it lacks one on another track that is at most an eighth of the size.
This needs no new message, works for every strategy, and does nothing in a fleet with one track. A pause lasts at most a minute, and pauses take at most half of the time.

Seconds until the last of 100 boats holds the small release, in `scenarios/two-tracks.toml`:

| Radio | Order alone, seed 1 | With the pause, seeds 1 to 3 |
|---|---|---|
| channel | no boat had it after 180 | 32, 31, 45 |
| links | 133 | 11, 11, 12 |

Those runs were before that day's changes to elections. [The results](results-before-0.4.0.md#tracks) have later ones. Runs of 1,000 boats on links did not end in the time that they had.

## The swarm

Of the first 100 seeds with tracks, 99 pass and none breaks a promise. **Seed 1000000089 fails, and is not mended.** Its fleet settles after 3,256 s, where 2,700 are allowed.

It has a capped channel with a captured boat, and two tracks that each have a live release of about 3 MB. With one track and no other fault, one such release takes 1,556 s in that sea.
So the two take about as long as one after the other, and the cure is a faster transfer under a cap and an attack. Six other seeds needed over half of their time, and were not looked into.
