# Y2: a crowd on a slow channel breaks the cap (open)

**Seen.** By an independent check, in virtual time, with settings just inside [E9's limits](E9-caps-that-cannot-be-kept.md). With 123 boats at 40 kbps under a cap of 0.5, a radio was 99% busy on five seeds of five.
At 100 kbps under 0.2 it was 39 to 68%. With 63 boats each broke on one seed of two. They held with 13 and 33 boats, and so did 123 boats at 250 kbps under 0.3 and at 500 kbps under 0.2.

**Cause.** Not traced. The limits were measured on 13 boats, and a station's config does not say how large its crowd will be.

**Test.** `a_cap_leaves_air_for_others::a_cap_on_a_slow_channel_is_kept_in_a_crowd_too` is expected to fail.

**Meanwhile.** Heed the doctor's warning of a cap that leaves under 400 kbps, and try your own fleet in the lab.
