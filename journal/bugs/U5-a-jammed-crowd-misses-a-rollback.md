# U5: on the slowest channel, hundreds of boats took minutes to hear a rollback

**Seen.** While [D13](D13-a-rollback-in-a-crowd.md) was being mended. 300 boats lay beside shore on a 100 kbps channel, with no cap and no liar, and a rollback was given 20 s after a release. On 29 seeds of 60 the last boat heard it after more than 30 s,
and on the worst after 208 s.

**Cause,** found by listing every frame. The release was small, so it went by `pull`, whose asks and adverts were paced for the usual radio unless there was a cap. The crowd sent some 600 a second, where the channel carries 170.
Frames that collide silence nobody, so the jam fed itself. Under ten frames a second got through, and for minutes none of them was shore's rollback.

**Fix.** On a radio slower than 2 Mbps, asks and adverts leave time for the whole crowd's, as they did under a cap. Each kind then takes about a third of the air at most. Nothing changes at 2 Mbps or more.

**Test.** `a_cap_holds_in_a_crowd::and_with_no_cap_a_rollback_soon_reaches_hundreds_on_the_slowest_channel`, which was expected to fail. On 60 seeds the median is now 0.6 s, and the worst 6.5 s.
One run with 900 boats took 6.8 s. With the rollback 2 s after the release, or with a delta of 300 kB, the worst of six runs took 5.2 s.

**Cost.** None was measured: 50 kB reaches 33 boats at 100 kbps in 34 s, for 41, and 11 boats beside a liar that makes up names in 60 s, for 66 (six seeds each).
By reckoning, a boat that counts a thousand neighbours at that rate can wait 16 s to ask for a chunk, and 21 s to advertise one.

**An independent check** found a cost. With two boats that make up names beside a line of five, 50 kB took 112 s on that channel, for 61 (medians of six seeds). On a channel of 1 Mbps, 200 kB reached 153 honest boats in 37 s, for 31 (three seeds).
A delta of 1 MB beside those liars, and links, were at most 7% slower. The test fails with the fix taken out.
