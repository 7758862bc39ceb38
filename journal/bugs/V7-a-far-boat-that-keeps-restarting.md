# V7: a model that restarts its boats was not recalled, if they could not hear shore

**Seen.** By an independent check of [Z16's fix](Z16-a-neighbour-that-knows-no-better.md), which brought it. Of twelve boats, only one could hear shore. Version 2 restarted each boat that ran it after 8 or 15 s, and the detector
came up on `current` by itself. Before that fix, real daemons recalled it after 73 and 117 s. After it, they had not after 330 s, nor had the lab after half an hour. Now they do after 74 and 124 s.

**Cause.** Such a boat reported nothing until its first load, 20 s after its start, and never lasted that long. Shore counts restarts from reports.

**Fix.** A boat that last ran the version on trial reports as soon as its records agree with a station's, as it did before. That report says that what it runs is not known. The load waits as Z16 has it.

**Tests.** `silence_and_restarts_hide_no_sickness::even_where_they_cannot_hear_shore_and_never_last_until_their_first_load`. The stories of `a_good_release_is_not_recalled_because_boats_lose_power` now also play beyond a relay.

The first of those once cut the canaries 5 s after their stage, whether or not they had switched. Under other dice two of the three had not, and so never ran the release. Shore was right to recall nothing on one boat's word.
The first cut now waits for the last canary's switch. The limits are as they were.

**Cost.** One more report for each such start, and shore shows no version for that boat until the next.

**An independent check** saw the test fail without the fix. A sick release whose boats restarted three times, 25 to 200 s apart, was recalled in all ten stories beyond a relay, at most 87 s later than beside shore.
A good one whose boats restarted each 15 to 25 s, before it came and after, was recalled in none of twelve. Quicker restarts, and those on an older version, are [V9](V9-restarts-that-shore-does-not-hear-of.md).
