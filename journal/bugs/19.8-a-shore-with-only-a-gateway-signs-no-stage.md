# 19.8: a shore that hears only a gateway signs no stage

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** After a restart, shore refused every stage, and said that it had compared records with no boat.

**Cause.** Only a neighbour on the air counted.

**Fix.** A gateway counts too, once it has sent every record that shore lacked.

**Test.** `a_shore_that_hears_only_a_gateway_signs_stages`.

**Cost.** None.
