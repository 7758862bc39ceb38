# E11: a marina takes 27 minutes

**Seen.** 45 MB took 1,525 to 1,634 s to reach 150 boats in a marina, whose yardstick is 970 s.

**Cause.** Nothing stalls. The crowd has one way in and several ways out, whose senders all hear each other. Its only relay loses round after round, so a chunk takes five or six.

**Open.**

**Tests.** `verify/known-bugs/cases/*/E11-*`, which ask for 1.2 yardsticks.
