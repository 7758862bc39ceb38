# The dashboard

**The problem.** An operator wants to see 1,000 boats at once. Boats do not know where they are, and reports cost air.

## The map

| Option | Air | |
|---|---|---|
| Boats send positions | 8 bytes a report, and a GPS feed that Driftnet does not have | no |
| Boats send all their neighbours | 2 bytes each, so hundreds in an anchorage | no |
| Rings by hop count | none | hides islands, which are the point |
| Lay out the three neighbours that a report already names | none | chosen |

Each named neighbour is a true link, so hops in that thin graph stand in for distance. Stress majorisation from a
pivot-MDS start recovers the archipelago's islands and straits from one round of reports. We expected the bias towards
shoreward neighbours to smear them, and it does not. It takes 1.8 s for 1,000 boats on a busy machine, in a worker, and its
cost is quadratic, so a much larger fleet gets fewer rounds and a rougher map.

With 1,000 real daemons, in headless Chromium with no GPU, the page's longest task in 35 s of use was 64 ms. It fetches 213 kB
a second from loopback. The table builds only the rows in view.

## The server

It is a client of the control socket, and serves a snapshot that it takes once a second. So it adds no path into the protocol
loop, and no number of browsers can take the control socket from a rollback. A boat starts none of it unless asked for metrics: an idle
one has 9 threads and 2.6 MB of heap, against the baseline's 9 and 2.5 MB.

The token travels in the address's fragment and then in a header. A cookie would have needed a defence against forged
requests, and is shared with every other port on the host. The promote button sends the stage that the operator confirmed,
not "the next one", which could have changed while the question was open.

## What running it showed

- **296 boats "out of contact", of which 46 were.** Heartbeats wait while a release moves, so 15 minutes of silence meant
  nothing then. The time in which a release seems to be moving no longer counts. In a later run 604 boats had been silent that long in mid-release, and none was
  called out of contact. The price: the 46 that were cut off are named later, by as long as the release had seemed to need.
- The delivery curve trails the truth, for the same reason: shore knew of 30 holders when there were 230. More reports would
  slow the release itself, so the page says how far the canaries have come.
- The time left comes from the slowest canary's pace. In that run the last boat reported at about 6.5 minutes; the page
  had said about 7 at 2 minutes, and 11 at 4.
- That later run said "21 min left" when all had the release. Reports that had waited minutes for free air were taken for slow boats. Now only
  canaries count, whose reports do not wait. Run again, it rose to 9 minutes with 2 to go, and fell to 1 as the last boat finished. It is a rough guess.
- With the machine overloaded, the page's longest task in 40 minutes was 365 ms. Pause, resume, promote, roll back and search were each clicked, and
  orders with no token, a wrong one, or another site's `Origin` or `Host` were refused. Under that load an order could take over 3 s to show.
