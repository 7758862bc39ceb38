# Drawn fleets, the yardstick and the race

**The problem.** The main job met its promise on the fleets that we had tuned it on. An independent check drew others that fit the brief,
and they took 1,064 to 2,508 s, or never finished. We had measured too few fleets, and could not tell a hard fleet from a weak protocol.

## Fleets

A kind is a few groups of boats, each over an area. The usual way to fit the brief is to draw whole fleets until one fits, but a thin fairway
or a small fleet is seldom connected by luck. So only the boats out of reach are placed again. That pulls thin groups a little towards shore.

## The yardstick

A fixed 900 s is too kind to some fleets and hardly possible on others, and the known lower bounds are loose: 326 s in open water, where
the best scheduler takes 694. So a run is held against what a central scheduler achieves. The check defined that scheduler, and we wrote it again
with the same rules and constants. Seconds for 45 MB:

| Scenario | The check's | Ours | | Drawn, seed 1 | The check's | Ours |
|---|---|---|---|---|---|---|
| `kestrel` | 711 | 707 | | `marina` | 684 | 672 |
| `open-water` | 694 | 689 | | `outposts` | 827 | 827 |
| `marina` | 704 | **686** | | `waterways` | 664 | 663 |
| `outposts` | 837 | 847 | | `survey` | 679 | 685 |
| `waterways` | 634 | 642 | | `convoys` | 819 | 813 |
| `line` | 807 | 804 | | `harbours` | 804 | 804 |
| `wide-sense` | 760 | 761 | | `patrols` | 856 | 863 |
| `slow-radio` | 762 | 757 | | `island` | 615 | **601** |
| `physical` | 824 | 819 | | `anchorage` | 824 | 817 |
| `rough` | 781 | **751** | | `crowd` | 810 | 811 |
| `swell` | 684 | **659** | | | | |
| `sea` | 983 | **957** | | | | |

The last three have uneven losses, and each program draws its own. We first suspected a bug, but most of the gap is the draw: on `swell`, other dice
gave us 671 to 698, and other orders of rows gave the check 675 to 704. Over 48 draws on 250 boats the means were 783 and 790, each with a standard
deviation of 10 to 15. **So with uneven losses a yardstick is good to about 4%, and otherwise to about 2%.** The marina's gap is not all noise: our
nine runs averaged 691 and the check's eight 703, and we did not find why. It makes our deadline the stricter one.

A yardstick takes 4 to 23 s of a core, and up to 76 s where nearly all the boats are in crowds. Even one link takes 256 s and not the 245 of one copy,
because shore begins one chunk in a slot. Our first tests expected 245.

## The race

Each run is a process of its own. That lets another build race, and makes a crash one failed row. Results are kept by the hash of the program and
the scenario, so a cache cannot go stale, and caches from many machines merge by copying. An unfinished run counts as its limit, since leaving it
out would improve the mean of the variant that failed.
