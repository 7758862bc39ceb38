# The dashboard of a large fleet

**The problem.** With 10,000 boats, the map appeared after 10 s, and the page fetched megabytes each second.

**The map.** The layout measured the hops between every pair of boats, which left time for one round of moving them. Each boat now heeds its nearest few, and 24 pivots that stand for the rest.
We ran both layouts in Node on graphs in which each boat names three neighbours. The error compares the drawn distances of random pairs with the true ones, at the best scale.

| Boats | Core seconds before | After | Error before | After |
|---|--:|--:|--:|--:|
| 1,000 | 1.3 | 0.4 | 14% | 14% |
| 3,000 | 1.9 | 0.4 | 14% | 11% |
| 10,000 | 8.2 | 0.7 | 15% | 9% |

In Chromium, fed such a graph of 10,000 by a stand-in for shore on an overloaded machine, the map appeared after 1.3, 1.7 and 2.5 s. With the old layout it took 9.4 s.

**The payload.** At a real shore with 20,000 boats, the picture was 6.8 MB, of which all but 5 kB was the boats' rows.

| Option | Why not, or why |
|---|---|
| Compress it | The page would still parse, sort and draw every row each second. |
| Send only the rows that changed | Every row has an age, which changes each second, and shore would have to know what each page has. |
| Fetch everything less often | Alerts, the verdict and the orders on offer would be stale. |
| **Fetch the rows less often, and the rest each second** | The page takes 1,000 rows a second on average, so no fleet costs more than one of 1,000 did. |

The cost is that the map and the table of 10,000 boats can be ten seconds behind the totals.
