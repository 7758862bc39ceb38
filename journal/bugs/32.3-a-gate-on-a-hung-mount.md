# A gate's socket on a hung mount keeps a boat from reverting

**Found by** a review of the code, and shown by an independent check of suspected faults.

**How it showed.** With `radio.gate` on a FUSE mount that never answered, a boat still ran a rolled-back version after 60
seconds.

**Cause.** The protocol loop connected to that path every 100 ms.

**Fix.** A thread of its own talks to the gate. The loop leaves it a notice if it is free, and reads the last proof, which
runs out by itself. The loop also no longer waits up to two seconds for an aborted `check` or `may_switch` to die, since
neither can load a model.

**Test.** `a_path_that_hangs_holds_up_no_caller`. The wait for an aborted command has no test.

**Cost.** One thread for each channel. The daemon learns of a change in the gate one notice later, which is about 100 ms.
