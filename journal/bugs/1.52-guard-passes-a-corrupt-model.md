# 1.52: `guard` passes a corrupt model while the daemon runs

**Found by** an independent check of the mesh and the boat.

**Seen.** A model rotted, and `guard` passed it until the scrub came round.

**Cause.** It took the daemon's word, however old that verification was.

**Fix.** The daemon's status says whether it is loading. At any other time `guard` reads the model itself.

**Tests.** `the_guard_reads_the_model_itself_though_the_daemon_runs`.

**Cost.** A detector that restarts by itself waits for one reading of its model. It needs the new package.
