# 14.153: an old report of a newer version clears a boat

**Found by** an independent check of the record of orders against the promises.

**Seen.** A boat reported version 3 and sailed away. Its crew rolled 3 back, so it ran 2. Shore then rolled 2 back, and said that each boat "has since said that it runs another version".

**Cause.** Any report of a newer version cleared a boat, however old it was. We had assumed that boats only move forward, but the rolled-back version is such a boat's fallback.

**Fix.** That report must be later than the rollback too, like any other, and shore asks those boats again.

**Test.** `a_boat_that_last_named_a_newer_version_is_asked_again_too`.

**Cost.** Rolling back an old version now asks every boat that once had it for a report, and lists them until they answer. An absent boat stays listed, and raises `unreverted` after 15 minutes.
The estimate that `rollback` prints of how many boats will change still goes by their last reports.
