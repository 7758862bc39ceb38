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

**Still open.** A boat that has just started does not know its crowd. If 300 start in the same second at 100 kbps, their first hellos, inventories and reports are 27% of the air under 0.2.
`even_as_hundreds_start_in_the_same_second_on_a_slow_channel` is expected to fail. To be safe in any crowd, each would have to keep silent for up to two minutes. But a boat moves forward 20 s after it first hears a station
([A1](A1-old-disk.md)), so it must have asked for its rollbacks by then.
