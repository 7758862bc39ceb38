# 9.41: a new kind of alert paused the rollout at a shore on 0.2.0

**Found by** an independent check of several shores.

**Seen.** In the middle of an upgrade, a boat was launched before its roster was copied. The shore that was not yet
upgraded paused the rollout, and the others said that it ran.

**Cause.** 0.2.0 pauses on an entry that it cannot read, and `unknown_boats` is a kind that it lacks. So are
`tokens_suspended` and `tokens_confirmed`.

**Fix.** The note of such an entry has a `declared` entry as its action, whose words 0.2.0 only shows. The true action
is in a field that 0.2.0 ignores.

**Not chosen.** Keeping these alerts out of the log. Notifications come from it, and a confirmation of tokens has to be
there.

**Test.** `a_shore_on_0_2_0_meets_no_kind_that_it_lacks`.

**Cost.** About a hundred bytes in each such note.
