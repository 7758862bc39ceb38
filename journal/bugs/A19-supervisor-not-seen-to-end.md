# A19: a supervisor that was not seen to end failed every later command

**Seen.** One supervisor was paused, or the daemon's parent ignored SIGCHLD. No `activate` or `stop` counted again.

**Cause.** A supervisor was never killed, and with that signal ignored no child can be waited for.

**Fix.** One that does not end when asked is killed, and the daemon adopts what it leaves. The daemon restores the signal at its start.

**Tests.** `a_supervisor_that_is_paused_spoils_no_later_command` and `a_daemon_whose_parent_ignores_its_children_still_sees_its_own_end`.

**Cost.** None.

**An independent check** had `activate` pause its own supervisor, and rolled that version back. The revert took 0.2 s.
