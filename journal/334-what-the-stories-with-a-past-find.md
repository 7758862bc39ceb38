# What the stories with a past find

These are leads from [entry 333](333-stories-with-a-past.md). [Entry 348](348-a-fleet-with-a-past.md) fixes most. None has been shown on real daemons. Only the
first was traced in the code. The others are read from shore's findings, and most of the wrong verdicts of the smaller fleets
were not read. To see one, run `driftnet-lab verdicts --past --explain` with its `--boats` and `--seed`, and `--rollouts`
above the story's number. Releases count from 0.

## Good releases recalled, among 900 boats

| Kind | Seed, story and release |
|---|---|
| An older version is rolled back in a storm, and the lots recall the newer one minutes later. | 5001, 26, 2; 5001, 15, 4; 5004, 3, 2; 5006, 7, 2 |
| A newer version is rolled back in a storm, and the lots recall the older one. The controls have low baselines here too. | 5005, 6, 3 |
| The same low baselines, while a newer rollout is stuck. | 5001, 0, 1 |
| A storm strikes the few boats that are left on an older version, such as the next one's holdback. This often sets off the first kind. | 5001, 26, 1; 5002, 18, 0; 5004, 3, 1; 5005, 48, 4 |
| Silence recalls the older version just after a newer one is recalled. | 5002, 20, 1; 5003, 9, 1 |
| The lots blame the release for crashes. | 5003, 30, 3; 5005, 4, 0 |
| A storm over a region, in or after the last stage. | 5001, 15, 2; 5003, 33, 3; 5004, 43, 0 |
| Captured boats that score zero. | 5003, 30, 1; 5005, 36, 0; 5007, 1, 0 |

In the first kind, only the boats that the lot left behind revert. They take the newer release's baselines again, in the storm,
while the drawn boats keep theirs from fair weather. The lots assume that the draw has no bearing on a baseline.
Dating such a baseline anew was tried, and changed nothing in stories 0, 15 and 26, since the lots never read that date.
They would have to leave such controls out, and then a rollback could blind them to a sick successor. That needs measuring.
`the_rollback_of_an_older_version_in_a_storm_does_not_recall_the_next` is an expected failure for it.

## Sick releases missed, among 900 boats

| Kind | Seed, story and release |
|---|---|
| A sickness that comes at a time of day. The single stories miss none at this size. | 5003, 17, 2; 5005, 43, 2; 5006, 45, 3; 5007, 29, 3 |
| A leak that shows after 27 minutes. | 5004, 39, 4 |

## Stages that passed beside gross falls, on seed 5001

| Kind | Boats, story and release |
|---|---|
| The release follows one that was as sick and was not recalled, so its boats show little or no fall. | 3, 297, 4; 6, 280, 4; 30, 352, 3; 30, 53, 5; 100, 174, 3 |
| The baselines were taken in a storm, whose end hides the fall. | 6, 181, 1; 30, 5, 4 |
| Shore counts 3 of 30 boats as fallen, by 0.28, and promotes all the same as a lucky spell begins. | 30, 413, 2 |
