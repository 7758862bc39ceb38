# 35.8: replacing the shores in turn loses a boat's history

**Found by** an independent check of the API.

**Seen.** Three shores were replaced as the manual said. None then had the journal of the 300th boat, which had sunk.

**Cause.** A new shore fetched one boat every two seconds, from the first, and nothing showed how far it had come. Reports were never copied.

**Fix.** Whenever a connection comes up, a shore asks about every boat, four at a time, with fingerprints of what it has. A boat is done once the answer is synced. Until all are, `status`, `history` and `backup` name the shore that is awaited. Each shore keeps its own choice of reports, so it takes only those that say something new about their hour. The slow round stays, for what is lost while the connection lasts.

**Why lots.** A shore that restarts differs from the others in the latest hour of every boat. With one fingerprint for a boat it would fetch the whole fleet's past each time. So runs are compared in 64 lots, and reports by the week.

**Tests.** `a_new_shore_has_every_boats_history_within_seconds_and_is_behind_until_then`, `a_shore_that_cannot_save_what_it_fetches_stays_behind_and_asks_again` and `a_shore_gets_every_run_that_only_another_has`. The last found that two copies of a run with different holes had one fingerprint.

**Cost.** Both shores read their whole history at each connection. A shore on 0.4.0 does not answer, so the notice stays until it is upgraded.
