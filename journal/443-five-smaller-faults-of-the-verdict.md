# Five smaller faults of the verdict

Each change was counted alone on the random stories. [440](440-stories-that-draw-more.md) has those counts.

## One captured control

The plain rule accepted one steady control. Shore looks for as long as boats run a release, so a captured boat that always scores 0 had only to wait for a storm.
A fall of a metric after the soak now takes two. Among 6, 12 and 30 boats that saves 11 good releases, and misses 6 more sick ones, whose only control was honest.
Those raise an alert.

## A widened stage was never judged

Boats were compared with steady neighbours on the release only from the last stage on. A stage in doubt uses up its controls too, and never gets there. The rule now applies once
a stage has been widened. Among 30 boats, the sick releases that wait for a person fell from 21 to 13.

## A tenth of 900 boats

A stage grows to 59 boats at most, which show about six falls, and the second opinion wanted more than 14, since so many may be captured. But the lot is unlikely to draw six of 14
captured boats among 59 of 900. The rule now asks that question, by Fisher's test, and counts the boats of one neighbourhood once, because extra draws are made near the doubt.

| "Drop of 0.2 on a tenth of the boats", 16 plays | Held for a person | Boat-minutes of harm |
|---|--:|--:|
| 0.3.0 | 8 | 484 |
| Double the stage while three boats are down | 2 | 268 |
| **Ask what the lot could have drawn** | 0 | 84 |

Doubling also held three more good releases among 100 boats. A doubt that remains still ends in an alert, and never by time alone.

## An island that missed the rollout

We played an island of 57 among 900 that is away from before the first stage until long after the last. Its first boat was sick for a median of 770 s. Every draw prefers boats that
shore has heard, so the island was in almost no toss, and nearly all of it was in the last turn. One or two early canaries switched at once and could prove nothing. The rest followed
together six minutes later, and their falls then had to last three minutes.

The turns of the last stage now give unheard boats their share, in groups of their own. The lots then convict as the island's first turn switches. The time fell to 360 s, and the harm from
404 boat-minutes to 58. Four of those minutes are the wait for the first turn. A boat that was drawn before it left still has them to itself.

## Seed 61770131 of the swarm

This was a wrong verdict. Two boats and a slanderer all ran version 8. One boat had just reverted, so its baseline was about one sample, 0.967, and it then scored 0.932. That is noise, but the boat
seemed to have none. Noise is estimated from the steps between slots, less the two greatest, which of four slots leaves only the smallest step. The boat and the slanderer made a majority.

Fewer than four steps now count for more, in proportion. That changed no count of the random stories, whose boats have long histories. The revert also no longer picks a high sample for the baseline
([441](441-no-sample-is-chosen-by-its-value.md)). The seed passes with both, and we did not try them apart.

## Three more that the stories showed

When a newer release was rolled back, its boats left the count of those that had run the older one until they reported again. For that moment, nine held-back boats in a storm were "two thirds of its boats", and
the older release was recalled too. They now stay in the count.

The last boat on a version can recall it alone, if the rest left without a good soak. Counting those too mended two stories, but it broke `boats_that_left_a_version_with_no_good_soak_do_not_speak_for_it`,
which is as true a story. We took it out again.

The bar for a run of tosses rose with the age of its youngest group. Once returning islands had tosses, one of them reset the bar for the whole fleet, and power cuts recalled a good release
(story 7 of `--random --seed 7`). The median age mended that, but missed three more sick releases among 30 boats. The lower quartile mends it and misses no more.
