# 21.34: a gateway goes on reporting to a revoked shore

**Found by** an independent check of key rotation.

**How it showed.** After `revoke shore`, the old shore stayed on at its backhaul address. The gateway had the revocation, yet
after 150 s the new shore, one radio hop away, had no report of it.

**Cause.** Reports ended at the gateway whenever any shore was connected. The old shore and the new have one number, and a
certificate says nothing of the station's key, so the gateway could not tell them apart.

**Fix.** Once a fleet has revoked any station, a shore must sign the gateway's challenge with a key that stands. A shore on 0.2.0
cannot, so a list signed by the rollout key in force counts too. Until then the gateway is no uplink, and sends that shore no
report and no list. To close the connection would also have cut off an honest old shore's rollbacks.

**Test.** `a_gateway_reports_by_radio_once_the_shore_on_its_backhaul_is_revoked`, and the one after it. Its first form
also passed on 0.2.0, after over a minute, so it also demands that the revoked shore gets no report.

**Cost.** Two new kinds of message, and a round trip before the first report. A revoked shore's lists pass until the rollout key
is rotated, which the runbook does in the same step. After a revocation, a shore on 0.2.0 that lacks the rollout key gets no
reports from a newer gateway.
