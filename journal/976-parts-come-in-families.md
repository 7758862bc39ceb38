# Parts come in families

[Entry 870](870-whose-score-it-is.md) judged each line of `health` alone, and two opposite faults were left. `device=cuda` was taken for a part's title,
so a sound score was refused. `lens=2` after a score was taken for a metric, so one lens hid another. No list of words can mend both, since
`device` is a setting in one output and a part in the next.

What sets a part apart is that it has siblings. A first pass now looks for them in the whole output.

| Option for a whole number after a score | What comes of it |
|---|---|
| It always names a part | `score=0 temp=60` and then `score=0.93 temp=61` is the manual's own form after a log, and would be refused. Not built. |
| It does if it runs from 0 or 1 with no gap, in lines of one form | A warm-up's `found=0` and then `found=1` would be refused now and then. |
| The same, unless its name is a plural, a participle or a known count | Chosen. A kind of part is a noun in the singular. |

| Option for a line of two words | What comes of it |
|---|---|
| It is a title only if it has a sibling | A total, `class=buoy` and that class's score would give the class's. A wrong score is worse than a refusal. Not built. |
| Words such as `camera` and `class` always make a title. `device`, `name`, a path and a state need a sibling | Chosen. |

**Cost.** `score=0 backlog=0` and then `score=0.93 backlog=1` are now refused, which `status` and `doctor` say. Each line's words are found twice.

**What is left** cannot be mended by any reader, as [32.1](bugs/32.1-one-subjects-score-hides-anothers.md) shows.
