# A restored shore that hears only a gateway gets no whole model

**Found by** an independent check of gateways, on real daemons.

**How it showed.** Shore was 16 releases behind, and the gateway had only the last 12 deltas. Shore could not build the model.

**Cause.** [19.13](19.13-shore-fetches-nothing-from-a-gateway.md) lets shore fetch a gateway's deltas. But shore struck the
distance out of every gateway's adverts, so that no route would lead through one, and so could not tell which
model a gateway had. It asked for the oldest that would do, which the gateway had cleared away.

**Fix.** Shore believes a gateway that has the model itself, and counts its link as seven hops, as the gateway does. No route
leads further through a gateway.

**Test.** `and_a_whole_model_if_the_deltas_are_gone`. Its first two forms passed without the fix, because shore happened to
ask for the model that the gateway had.

**Cost.** A whole model can now cross a gateway's link towards shore, if no boat within seven hops has it.
