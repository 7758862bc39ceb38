# A budget for reports

## The problem

An earlier study saved about 40 s on narrow fleets by silencing floods and routine reports during a download. It also found that shore never heard half of a crowd of 2,000.
We added `sim --talk`, which counts the reports' air in each minute, and asked why an honest fleet floods anything.

**Both had one cause, in the relay and not in the floods.** After a lost frame or ack, a relay waited long enough for every neighbour to send a frame as large as its own. For a lone relay beside a crowd of 300 that was
2 to 4 s, on a third of its frames. So 7 to 25% of the boats were unheard when the release began. They flooded their reports for the whole download, and floods could take 2% of the air, where the open control slots are 0.4%.

## What we changed

1. **A relay's wait counts only its rivals,** which are the neighbours that are not further out, and one usual report for each. A batch tells the relay that its sender is further out.
2. **Floods and routine reports draw lots for each open slot,** so that the boats of one hop send 200 bytes on average. A pool that is charged by overhearing cannot do that, because a slot lasts 8 ms and a frame takes 20 ms to be heard.
   Urgent reports and alarms draw no lots, and keep to their pools as before. So hundreds of urgent reports in one crowd can still overflow a slot.
3. **A boat counts as downloading while it lacks chunks and gains some,** even if it has heard no symbol lately. Before, every far boat reported the manifest, and filled the slots of the first minute.
4. **A boat that hears no release does not wait for slots,** although the schedule goes on further out.
5. **The wait before flooding grows with depth and with the number awaited,** and reports that were held up do not all leave in the same second.
6. **A relay sends a boat's newest report first.** The older one goes to the back and is not dropped, because a forged "newer" report could otherwise destroy true ones all along its way.

## Measured

Each figure is one run of 45 MB on `driftnet-lab fleet KIND --seed 1000013`, which we also used for diagnosis. Runs differ by about 25 s. The transfer was that of `f5e42a60`.

| Seconds to the last boat | convoys | harbours | anchorage |
|---|--:|--:|--:|
| Before | 1,033 | 982 | 1,069 |
| The relay's wait alone, as exponential backoff | 996 | 915 | 1,014 |
| That, with changes 2, 3, 4 and 6 | | | 977 |
| Those changes, with a wait by the boats of the same hop | | | 1,010 |

| In anchorage | Heard when the release begins | Reports' air in the whole fleet, in the download's second minute |
|---|--:|--:|
| Before | 864 | 4.3 s |
| The relay's wait alone | 1,000 | 4.0 s |
| That, with changes 2, 3, 4 and 6 | 1,000 | 0.3 s |

So the relay's wait gains about 50 s. The budget removes nine tenths of the air that was left in that fleet, but these runs cannot tell its gain in seconds from chance.
Changes 4 and 6 were not measured alone, and the final code was not raced against the old on fresh fleets.

For the crowd, we played a rollout of 1 MB on `fleet crowd --seed 1 --boats 2100`, which has 2,000 boats behind one relay:

| Boats heard after | 2 minutes | 6 minutes | 16 minutes |
|---|--:|--:|--:|
| Exponential backoff, with changes 2, 3, 4 and 6 | 743 | 1,005 | |
| That, and a boat's pool is charged only by boats as near to shore | 497 | 1,771 | 1,937 |
| A wait by the same hop in place of backoff | 1,530 | | |
| That, and change 5 | 1,681 | 2,031 | |
| A wait by rivals, with the pools as they first were (kept) | 1,795 | 2,100 | 2,100 |

That last run completed its rollout in about 21 minutes.

The table of neighbours holds 1,024, and used to forget the quietest, which could be the only way to shore. It now forgets nearer boats last. We left its size alone, since it also bounds made-up names.

## What failed

All of these are in the history.

- **Exponential backoff** frees a relay, but a crowd of 300 that all raised an alarm then sent 7,400 batches, where its test allows 4,500. The wait by rivals sends 4,200.
- **Counting only the boats of the same hop** sent up to 11,200. A boat that loses its route is alone at its new hop, and repeated eagerly.
- **Letting nearer relays go first** in the pools was our first guess for the crowd. Its first minute was the same to the frame, so the pools were not the limit.
- **Holding reports in the relay's queue** released them together, and broke a cap on a slow channel with 20.5%. They now leave over up to 20 s.

## What is left

- Reports that a false shore swallows still arrive about 100 s apart. From reading the code, that is the verdict's wait before it asks and the wait before a flood, and not the order of a queue. We did not play that case again.
- The lone relay of the 2,000 sometimes loses its way to shore, and hands reports back to the crowd until the next hello.
- A few flooded reports still cost that crowd a third of its air for a minute, because every boat hurries each of them.
