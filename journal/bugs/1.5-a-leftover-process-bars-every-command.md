# 1.5: a process left by `sudo` made every later command fail

**Seen.** By a review of the manual, which stated it. After one such `activate`, the boat could confirm no revert and no `stop`.

**Cause.** A process that could not be killed might yet load a model, so no command counted while one lived. That was true only of a command that was cut short, and it made a revert fail for good.

**Fix.** Each command counts by its own exit. If a load has left such a process, which may be the detector itself, `stop` runs before the next load, in place of the kill. If the command was cut short, the last load or `stop` is done again when its process ends, and once when it has had its time limit again.

**Not taken.** Repeating the load for as long as the process lives would restart a sound detector for ever.

**Test.** `a_process_that_cannot_be_killed_bars_no_later_command` and `what_such_a_process_loads_late_is_taken_off_again`, with a daemon that lacks the right to kill.

**Cost.** Such a boat runs `stop` at each change of version, which can take 4 s of a revert. An interrupted command that loads late has its model running until it ends, or for `activate_limit` if it lives on. One that loads later still, and never ends, is not noticed.
