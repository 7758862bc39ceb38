# H4: under a cap on a slow radio, one liar still stopped a release

**Seen.** By an independent check, in virtual time. A liar claimed every round under made-up names. At 250 kbps under a cap of 0.2, and at 100 kbps under 0.3 and 0.5, no boat had 200 kB after five hours. In peace it takes minutes.

**Cause.** The floor keeps the schedule's rests, and sends a symbol only where there is time for one and three quarters. No spell was that long, so a turn began and never sent.

**Fix.** A symbol that has waited two seconds goes as the next spell begins. A rollback's quiet period still holds it.

**Test.** `not_under_a_cap_on_a_slow_radio`.

**Cost.** Such a symbol may end in a rest. The floor's own pace keeps it within the cap.

**Second fix.** The first plea came after 77 minutes, since a cap stretched that wait, and the holder's first, as it does a pull. But what they wait for is a schedule, which a cap slows about half as much. They now grow only by that.
On six seeds, the test's story takes 1.7 to 2.3 hours, for 2.6 to 3.1. At 250 kbps under 0.2 it takes 1.8 to 2.2, for 2.6 to 3.7. The test is `under_a_cap_on_a_slow_radio_it_asks_within_the_hour`.

**Its cost.** None that showed. Ten drawn fleets of 60 under a cap of 0.3 took the same seconds as before, each of them. Of 60 fresh attacks under caps of 0.3 and 0.5 (seed 931), none stopped 4 MB, and the worst took ten times as long as peace.

**What is left** is [D5](D5-one-liar-stops-a-release.md)'s slowdown, which is worst here. Pleas, and the floor's own pace, still slow down with the cap and the radio together.

**An independent check** took the fix out, and the test failed on both dice that were tried. It found no way round the fix by reading.

**Third fix.** A trace of that story showed 45 minutes until the first plea, and an hour more until the first symbol. The holder's wait is 16 minutes of that. Before it comes an offer, which is drawn by lot with each plea, in a crowd that made-up names have swollen.
Now a cap stretches the pleader's first wait and the holder's by 16 times at most, though each is still as long as some chunks take. And under a cap shore always offers, since there is only one. On six seeds the story takes 48 to 56 minutes, for 100 to 125.
Either change alone gave about 85. Odds that grow fourfold with each plea gave 105, and nothing beside the other two, so they were dropped. The test is `nor_is_that_one_held_up_for_much_over_an_hour`.

**Its cost.** None that showed. Four drawn fleets of 40, at 100 kbps under 0.3 and at 250 kbps under 0.2, took the same seconds as before, with no plea.
It is still over ten times as long as peace. Further out than shore's range, the lot is as slow as it was.

**An independent check** played pleas, false claims and a false schedule beside eight boats under a cap of 0.2, at 250 kbps to 2 Mbps. The cap held, and no median was over 3% later. The test fails with either change taken out.
