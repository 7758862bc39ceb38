# 4.8: a boat beside shore looks back

**Found by** an independent check of upgrades.

**Seen.** With `look_back_after` at 90 s, a boat on a perfect link ran its older config.

**Cause.** An idle shore's lists come up to ten minutes apart.

**Fix.** From half of the limit on, a boat that has a way to shore asks for an answer.

**Tests.** `but_it_asks_an_idle_shore_before_it_looks_back`.

**Cost.** With a limit under 20 minutes, shore signs more lists.
