# Y2: a crowd on a slow channel broke the cap

**Seen.** By an independent check, in virtual time. With 123 boats at 40 kbps under a cap of 0.5, a radio was 99% busy on five seeds of five. At 100 kbps under 0.2 it was 39 to 68%.

**Causes and fixes.**

- A probe sent a ping every 6 ms on any radio, and at 40 kbps one takes 13. They filled its queue, so it failed and began again. Pings now leave time for the answer, and for the cap.
- A cap slows a crowd's hellos to three minutes, but a neighbour was forgotten after one. So each boat counted a quarter of its crowd, and took four times its part of every share.
  Neighbours are now kept for two hellos, while an eighth of them is still heard. So made-up names are gone as soon as before.
- When shore's list named the whole crowd, each boat hurried its own report out in a full frame. Under a cap they now go by lot, like any other flooded report.
- Boats that waited for a pool asked again within 4 s, which undid their spread. Under a cap they keep it.
- A pull's asks were spread over 200 ms whatever the crowd. Under a cap there is time for every neighbour's.

123 boats now reach 34% at 40 kbps under 0.5, 16% at 100 kbps under 0.2, and 53% at 25 kbps under 0.8.

**Tests.** `a_cap_on_a_slow_channel_is_kept_in_a_crowd_too`, `as_its_hellos_slow_down_and_shore_asks_all_of_it_for_reports` and `a_crowd_with_slow_hellos_is_remembered_while_some_of_it_is_heard`.

**Cost.** Under a cap, a boat that leaves a crowd is counted for up to six minutes. 500 kB reaches 123 boats at 2 Mbps under 0.2 in 129 s, for 107.

## Hundreds that start together

**Seen.** 300 boats that started in the same second were 28% of a 100 kbps channel under 0.2, and 900 were 97% at 250 kbps.

**Cause.** A boat that has just started knows no crowd, so its first hello, list and report all went at once. Its second hello then came two to four minutes later, like everyone's, and in that silence the crowd was forgotten.

**Fix.** On a channel under a cap a start begins with a census (`link/census.rs`). First hellos are spread over the time that 700 need. Routine reports and floods wait until then, and their first equal part comes at random, as does the second hello.
Records do not wait, since a boat must know of its rollbacks within 20 s ([A1](A1-old-disk.md)). Nor do alarms and canaries' reports, since a model may restart its boat sooner.

**Test.** `even_as_hundreds_start_in_the_same_second_on_a_slow_channel`. Those two now reach 9% and 16%.

**Cost.** After a start, a boat's first report waits 5 to 8 s at 2 Mbps under 0.2, and up to two minutes under the least cap that is taken. Its neighbours learn its distance from shore up to 5 s and 77 s after the start.

**An independent check** restarted 24 boats at once, at 100 kbps under 0.2, with the census and without. They heard a rollback that they had missed within a second either way. A good rollout went through, and a sick release was recalled,
about a minute later with the census. The test fails without it.
