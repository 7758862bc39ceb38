# A shorter manual

**The problem.** `docs/` had 49,000 words, and the aim was 25,000. [The last rewrite](106-the-manual.md) had made the sentences plain, but operators' and developers' pages lay together, and each new feature had added to several pages.
This pass covered all but seven pages: the transfer, the radio, the results, the wire protocol, upgrading, the promises and the threat model. Its aim for the rest was 17,000 words.

| By `wc -w`, which counts code and the bars of tables too | Words |
|---|--:|
| Before | 33,700 |
| Moved out of `docs/` | 10,300 |
| Cut, less what was added | 3,600 |
| After | 19,900 |

**We missed the aim by 2,900 words,** and all of `docs/` still has about 35,500.

## What was moved

Only what an operator never needs was moved. The scenario keys and the rig went to `scenarios/` (6,200 words), the guide to developing and the map of the code to the top of the repository (2,300),
and the store's files and the rules for formats to the crates `store` and `migrate` (1,700). The scenario keys hardly shrank, because nearly every sentence there defines a key, a default or a rule of the checker.

## What was cut

- The glossary and the first half of the architecture defined the same terms. They are now one page of concepts, and a term that only one page uses is defined there.
- The runbook's alerts and the kinds of notification are now one table. It has no remedies, because each alert prints its own.
- What `publish` checks, how it makes deltas, and fitting were spread over four pages, and are now on one.
- The tables of commands and of the options of `rollout` and `fit` repeated `--help`. Only what that lacks was kept.
- The verdict's limits were a table of thirteen cases, most of which had one of two remedies. They are now grouped by remedy.
- Some narration of internals went, such as exactly when a command that cannot be run is blamed on a version, and how a lost queue of notifications is rebuilt.

## What we did not do

| Option | Words | Why not |
|---|--:|---|
| Move the recipes for Triton and ROS 2 to `examples/` | 400 | Operators need them, and the package would lose them. |
| Leave the API's routes to `openapi.json` | 100 | We tried it and put the table back, since that file takes a running shore and a token. |
| Drop the rarer limits | About 1,000 | They still hold, and no other page has them. |

## How it was checked

We listed every code span of the old pages that no new page has. All were examples, options that `--help` gives, or names in the list of clutter. The config keys and metrics were compared with the code, and `docs/drill` passes.

One guess was wrong. The alert `unrecorded_rollback` was missing from the runbook, so we added it. The code shows that only old audit logs have it, so the manual now leaves it out altogether.

## Two pages went back

The scenario keys and the map of the code have since returned to `docs/scenarios.md` and `docs/architecture.md`. Others already refer to those paths, and the move had lowered the count without shortening anything.
That leaves about 41,700 words in `docs/`.
