# The holdback of a track's first model leaves boats with no model

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** Of 20 boats, two were held back from a new track's first model. Ten minutes after their time they still
had none. `status` named them and alerted, and `stage --percent 100` is the way out.

**Cause.** Shore holds boats back even if their old version stands for no model. Only a healthy verdict ends a holdback, and
a first model has no earlier scores by which to earn one.

**Fix.** On a track that began with no model, there is no usual holdback unless an older live version is staged to 100%. A
share that the operator names with `--hold-back` still counts.

**Test.** `a_tracks_first_model_is_held_back_from_no_boat`, in `daemons`. It fails without the fix.

**Cost.** If that older version was only for some labels, a boat with no model can still be held back.
