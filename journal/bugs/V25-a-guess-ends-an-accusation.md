# V25: one missed start ends a boat's accusation

**Seen.** By an independent check of [V9's count of starts](V9-restarts-that-shore-does-not-hear-of.md), which brought it. A release restarted twelve boats beside shore every 3 s. It was recalled after up to 914 s, and on one seed of eight never. Before the count, that took 122 to 202 s.

**Cause.** The times of missed starts are a guess, so they kept up no accusation once the boat had reported a model. Such boats miss some starts and report in others, so the verdict never stood for its 20 s.

**Fix.** Those times count as known if there was no more than 5 s for each, or 15 s in all. They cannot then be far enough out to confirm a verdict by themselves.

**Test.** `a_release_that_restarts_boats_beside_shore_every_three_seconds_is_recalled`.

**Cost.** The recall now takes 117 to 263 s. Of 40 stories of flickering power, nine recall a good release, as many as before the count ([L3](L3-the-same-evidence.md)). All nine have four cuts in 21 s.

**Tried.** Each half of the rule alone. The 15 s left two seeds of eight at 287 and 347 s. The 5 s left boats that last 4 s at up to 259 s.

**The mend of V25 was attacked** in the lab. Boats beside shore that restarted every 3 s had their release recalled at 117 to 263 s on eight seeds, and every 2 s at about 350. Of 90 stories with a few quick cuts, as many recalled a good release as before the count of starts: nine.

**A rule with no threshold was tried.** It guessed no times for this: restarts went on for as long as the last four that shore had really heard of took. Boats that last 3 s then had their release recalled at 120 to 165 s on eight seeds, for 120 to 199.
But of 48 stories with four to eight quick cuts, 12 recalled a good release, where 9 had. A recall cannot be undone, so the threshold stays.
