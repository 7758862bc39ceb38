# 850: CI gives the daemons the machine

**The problem.** CI refused three of four submissions, each for one or two tests of real daemons. An independent audit of the tests
found two causes besides the real bugs. Tests began while shore still held its roll call, which lasts up to eight seconds and
delays stages. And the daemons had only a quarter of the cores to themselves, beside compilers and simulations.

**A settled start.** `Harbour::start_all` now returns once shore has its proof and a report from every boat. It has about 250
callers. With that change alone, 861 of the 864 daemon tests passed, on twelve cores that other daemons were also using. The other
three start a clone, whose fleet never settles, and now call `start_unsettled`. The tests that are about the roll call itself restart
shore, and so still meet it. The rig's time zero is unchanged, because its scenarios mean the same as the simulator's, in which
events may come at the start.

**Three phases.** CI builds and lints, then runs the real daemons, and then the simulations. Those 864 tests took about 33,000
seconds between them, nearly all of it waiting. At one for each of 32 cores that alone would be 17 minutes, so there are two for
each core. That is still half as many for each core of their own as before.

**Not taken.** Retries and longer limits, since half of the earlier failures were real bugs.

**Also.** CI now sets `CI=true` itself, so that a test which lacks root or Chromium fails. It upgrades from 0.4.0, types that
release's manual, and opens what it stored.
