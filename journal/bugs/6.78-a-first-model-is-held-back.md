# The holdback of a track's first model leaves boats with no model

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** Of 20 boats, two were held back from a new track's first model. Ten minutes after their time they still
had none. `status` named them and alerted, and `stage --percent 100` is the way out.

**Cause.** Shore holds boats back even if their old version stands for no model. Only a healthy verdict ends a holdback, and
a first model has no earlier scores by which to earn one.

**Why it is open.** No fix has been tried. Such a rollout should hold nobody back, but the code that recognises the
placeholder lies in the program's crate, where the rollout cannot call it.

**Test.** `a_tracks_first_model_is_held_back_from_no_boat`, in `daemons`, is expected to fail.
