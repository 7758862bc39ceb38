# Boats that sailed out of range recalled a good release

**Found by** the swarm (entry 256), and again in the random stories.

**How it showed.** Of ten good releases in 1,000 that were recalled among 100 boats, six were recalled because an island
was cut off: "4 of 6 staged boats went silent, while the other boats kept running".

**Cause.** The plain rule compared the silent boats only with other boats that had fresh reports, which by that very fact
were not silent. And silence needed no confirmation.

**Fix.** For silence, the other boats that shore has not heard count too, and chance must not explain the difference. The
silence of up to 16 boats that had measured the release needs a fresh lot. See [entry
307](../307-a-fresh-lot-confirms-a-fault.md).

**What failed.** At first the last stage also waited for another lot. Its turns go on meanwhile, so among twelve boats 10
killing releases of 27 reached every boat, for 3.

**Tests.** `canaries_that_sail_out_of_range_in_their_soak_recall_nothing`, in `parts`, which fails without the fix, and
its twin `a_release_that_kills_its_boats_in_their_soak_is_recalled_by_a_fresh_lot`.
`an_outage_that_silences_other_boats_too_recalls_nothing`, in `verdict`.

**Cost.** A release that kills its boats minutes after the load takes one more lot with it.

**What is left.** Boats that leave just as they are staged look like boats that died loading. Silence in the last stage is
not confirmed either.
`canaries_that_sail_away_as_they_are_staged_recall_nothing` is expected to fail.
