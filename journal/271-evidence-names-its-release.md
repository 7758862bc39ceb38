# Evidence names its release

Nine stories of a fleet with a past ended wrongly. In each, a baseline, a fall, a silence or a setting of one release was
read as another's. The plain cure is a version number on each of them in the report. But boats on 0.2.0 relay and check
reports, so the format cannot change.

| What needs a name | How it gets one |
|---|---|
| A baseline | It has its stage's tag already. A boat keeps each release's metrics and stages apart. |
| The version that a baseline was taken on | One bit is enough: whether it is the version that the fleet runs. The highest value of `minutes_late` says that it is not. |
| Silence and crashes | Shore works it out from the stages of newer releases, and from the tags in the boat's last report. |
| A soak | The boat remembers its time on each earlier version. |
| A verdict | The log's entry names the stage. |

## A boat that is behind

| Option | Why, or why not |
|---|---|
| It first runs the release that it missed, and measures there | This is exact. But it costs every returning boat a build, a load and minutes, and the delta may be gone. It was not built. |
| Its baseline is no evidence | Pinned boats that were held back would hold their stage for good, and a fleet that skips a release could recall nothing. It was not built. |
| It has fallen only if it is worse than its own baseline and than the median of the others' | Chosen. One step before the verdict does it, so no rule knows of it. It also serves the boat that keeps its baseline from before a sick release, whose weather may have changed since. |

The price is that boats differ, so this comparison is coarser than a boat's with itself.

## Not done

The random stories still have one rollout each, so they measure none of this. The tests in `evidence_names_its_release`
have no noise. All of them fail on 0.2.0, but for one that guards against a new false recall, and one known limit.

A watched boat still holds its reports while a newer release downloads. Letting it speak takes air from the download, and
that was not measured.
