# 40.44: a boat that missed a pause returns after a rotation, and before shore

**Open. Found by** reading the code while fixing [40.42](40.42-a-pause-that-stops-no-boat-in-reach.md), and shown in simulation.

**Seen.** A staged boat misses a pause. Shore is lost, and the rollout key is replaced at sea. The boat returns before there is a new shore, and loads the version.
It had never confirmed the pause, and `pause` had named it.

**Cause.** No station takes a voided pause from another, and nobody can sign a new one.

**Why it stays.** If boats took one, a thief with the retired key could stop boats after the rotation that was to end his power, which
`a_retired_key_stops_no_boat_that_it_had_not_stopped` forbids. The root key could vouch for the pauses in the rotation's export, in a statement beside the rotation. That
is not built.

**Test.** `a_voided_pause_stops_a_boat_that_returns_before_shore_does` is expected to fail.
