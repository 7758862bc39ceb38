# 31.1: pausing a rollout stopped no boat

**Seen.** By an independent check of the manual, which offers the pause to keep boats from switching. On 23 real daemons, ten boats
switched four minutes after the pause. With a nightly `may_switch`, all the staged boats switched hours after it.

**Cause.** A pause was only an entry in shore's log. Each boat counted down its own turn.

**Fix.** The pause is [a signed statement that travels](../860-a-pause-that-travels.md). A boat saves it, leaves the release out of
its targets, stops its turn, and sends a receipt. `pause` and `status` name the staged boats that have not sent one.

**Tests.** `a_pause_stops_the_boats`, `only_an_order_ends_a_pause`, `shore_tells_the_boats_of_a_pause` and
`an_export_carries_a_pause_and_its_end`.

**What is left.** An export carries the pause in a second file, and `GET /v1/export` gives only the first.
[No bundle can hold a pause](../972-no-bundle-can-hold-a-pause.md) while boats have the commands of 0.4.0. The manual says how to make the
second file through the API.

**Cost.** Two new statements, a new message on the air and on the backhaul, and a new end to the boat's record. `pause` waits
up to six seconds for receipts. Programs before 0.5.0 neither obey a pause nor pass it on.
