# A restored shore that hears only a gateway gets no whole model

**Found by** an independent check of gateways, on real daemons.

**How it showed.** Shore was 16 releases behind, and the gateway had only the last 12 deltas. Shore could not build the model.

**Cause,** from the code. [19.13](19.13-shore-fetches-nothing-from-a-gateway.md) lets shore fetch a gateway's deltas, but the search for a whole model does not ask one.

**No fix was tried, and there is no test.**
