# H4: under a cap on a slow radio, one liar still stopped a release

**Seen.** By an independent check, in virtual time. A liar claimed every round under made-up names. At 250 kbps under a cap of 0.2, and at 100 kbps under 0.3 and 0.5, no boat had 200 kB after five hours. In peace it takes minutes.

**Cause.** The floor keeps the schedule's rests, and sends a symbol only where there is time for one and three quarters. No spell was that long, so a turn began and never sent.

**Fix.** A symbol that has waited two seconds goes as the next spell begins. A rollback's quiet period still holds it.

**Test.** `not_under_a_cap_on_a_slow_radio`.

**Cost.** Such a symbol may end in a rest. The floor's own pace keeps it within the cap.

**What is left** is [D5](D5-one-liar-stops-a-release.md)'s slowdown, which is worst here. The floor's waits grow with the cap and the slowness of the radio together, so the first plea comes after 77 minutes, and those releases take two and a half to four hours.

**An independent check** took the fix out, and the test failed on both dice that were tried. It found no way round the fix by reading.
