# 27.4: `deliveries --wait` takes another order's confirmations for its own

**Seen.** By an independent check of the API, and by a record of clients under faults. A pause of six hours was called
confirmed when the boats had confirmed an earlier or a later pause, and a resume was called confirmed by a shore that knew
of no order.

**Cause.** The command knew its order only by its kind. `hold` had had the same fault
([14.5](14.5-a-hold-is-called-confirmed.md)), and only `hold` was mended.

**Fix.** Holds, logs and deliveries share one wait, which has each boat with the number of the order that it must answer.
A shore that lacks the order changes nothing, and a higher number ends the command with 8. The number comes from the
order's entry in shore's reply, so it works against a shore on 0.4.0 too. An order that shore gives again under a new
number is followed. `logs` now also warns if a request that is still open is not synced.

**Test.** `a_wait_ends_with_8_if_another_order_of_the_same_kind_replaces_its_own`, and the unit tests of `air_answers.rs`.

**Cost.** If the boats hold a higher number that shore's log lacks, the command waits five seconds to see whether shore
gives its order again.
