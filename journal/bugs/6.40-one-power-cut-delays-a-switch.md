# One power cut made a boat wait like one that keeps crashing

**Found by** CI. A publish had come to be confirmed 0.1 s later, which changed the dice of every simulation.

**How it showed.** Two boats were killed just as a stage came, and restarted with the stage but no baseline. They had not
switched a minute later, where a neighbour that heard of the stage only after its restart had.

**Cause.** A boat that keeps crashing awaits three samples, and a single crash since the stage counted as that.

**Fix.** It takes two crashes since the stage, or one beside another recent fault.

**Test.** `a_kill_at_any_moment_of_a_swap_or_a_revert_breaks_nothing`, in `sim`, unchanged. It has little room: a boat that
restarts with no baseline can still need 71 s, and the test allows 60.

**Cost.** After one crash a baseline may rest on one sample, as it does after an orderly restart.
