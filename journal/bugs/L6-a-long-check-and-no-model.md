# L6: a long `check` keeps a boat that has no model from its fallback (open)

**Seen.** The detector was down, and came back just as the `check` of a newer version began. The boat ran nothing until that ended, which can take `check_limit`: five minutes by default.
A fallback was to be tried at most two minutes apart.

**Cause.** The detector's commands run one at a time.

**Why it stays.** To break in every two minutes would keep such a boat from ever passing a longer `check`, and the newer version may be its only way to a model. To run both at once would break what every detector has been told.

No order of the commands escapes that. If such a `check` is ever to end, the boat must leave it alone for longer than two minutes once, and the detector can come back just as that begins.
To break off only the first `check` would pass the test, and move the same gap to the second.

**Test.** `a_long_check_does_not_keep_a_boat_from_its_fallback` is expected to fail.
