# One home for a version's settings

A version's settings lay in its rollout and in its stages, and the command pieced them together for each order. Whatever
neither place had at that moment was lost: a pin, an exclusion, or a rule from the last stage. By the code, so were the
gate, the stages, the holdback, and labels that no stage had yet. Two orders at once could also undo each other.

Now an order says only what it names, and so does its entry. The log's state adds those up for each version, and
`Shore::settings` is the one place from which a stage gets them. A setting that the log does not have comes from the
newest signed stage, or else is the default. `retry` copies the stage in force, since it must change no rule.

| Option | Why, or why not |
|---|---|
| The command reads the settings from shore, and sends them all back | Two commands at once would still undo each other. Not built. |
| Each entry has all the settings | A lone shore decides an order while the last is on its way to the disk, so the same race remains. Not built. |
| The newest stage is the home, and the log has only what is unsigned | A rotation can void that stage. Not built. |
| Entries have what was named, and the replay adds it up | Chosen. |

A restored shore can hear a stage whose order it lacks. That stage then has the later word, except on the settings that
are named and still unsigned. A rollout's list of stages is used up when it is complete, or a later plain `rollout`
could never go further.

Whatever lasts needs a way to end it, so there are `--gate=false`, `--pin NAME:off` and `--exclude NAME:off`.

An order still carries the full plan, with the rules in force, which is all that a shore on 0.2.0 reads. An order from a
command on 0.2.0 names everything, as it did.

**Cost.** A script that repeated `rollout` without `--gate` to open the gate must say `--gate=false`. A wider `stage` now
waits for the pinned boats, as a rollout's stages do. The state keeps 16 versions of each track, and fewer if they name over
2,000 boats between them. An older one has the settings of its newest stage.

**Test.** `whatever_orders_and_restarts_come_each_stage_has_what_was_last_named`, in `parts`, plays 12 seeds of 30 turns
against a model of its own. It leaves out labels, which the first stage fixes.
