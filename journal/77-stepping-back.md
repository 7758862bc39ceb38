# Stepping back without shore

## The problem

A sick model on an island that is cut off ran until the island returned. Where the stage allows it, no boat should be sick for
over ten minutes in all, and no storm should strand a boat on the old version. The two pull against each other: a boat can
tell a storm that ended as it stepped back from a sick model only by running that model again.

## The design

A boat that has fallen runs the old version. If that helps, it tries the new one again at moments drawn by lot, and rejects it
only if it is clearly worse than the old one just before and just after, several times. Time on the old version is free, so
those turns are long, and the turns of the new one are as short as the size of the fall allows.

An earlier study tossed among three periods of 90 s and went on testing for ever, ever more seldom. That has no bound on the
sick time in all, so we did not build it.

The activator is unchanged. `Installed` has a list of versions that are set aside, which the last-known-good and the targets
skip. So a step back is an ordinary fallback, and a return is an ordinary move forward, with its `check`, its hold and its wait
for the neighbours' rollbacks.

## What was tried

`cargo test --test stepping_back -- --nocapture` plays 900 lone boats for three hours in each story, with noise of 0.02,
a drop of 0.03 and 12 s for a change of model. All of this was tuned on those same seeds, so the zeros are optimistic.

| Step | Longest sick time, fall of 0.5 | Boats over ten minutes, fall of 0.05 | Stranded, worst weather | Loads in a calm |
|---|--:|--:|--:|--:|
| Six short wins or three long; best level from the first sample | 522 s (745 with restarts) | 7 | not played | 1,594 |
| Take a thin best level again; see a gross fall in one window | 462 s (620) | 1 | 4 | 9 |
| A win is void if the old version dipped as low; five short wins | 402 s (545) | 1 | 2 | |
| One more win after two tests in vain; a looser trigger | 402 s | 1 | 0 | 63 |
| The trigger as it was; noise from the whole old turn | 402 s | 0 | 1 | |
| Old turns of four to six windows, not three to five | | 1 | 6 | |
| Three to five again; up to three more wins as tests in vain add up | 402 s | 0 | 0 | |

Two guesses were wrong. The slowest mild cases were not slow to notice, so the looser trigger only cost loads: they had two
unclear rounds. And longer old turns did not see more weather to any purpose: their spread was smaller beside their length, so
boats fell into step with a swell of 200 s.

## What stays

A fall of 0.05 is near what one boat can tell from its noise in ten minutes. Expect about one boat in a thousand to take a
little longer, and about as many to be stranded by an endless swell of that size. A gross fall costs eleven loads. A version
that crashes the boat before a minute of samples is left to shore.
