# E7: fleets that settle late or never

Nine stories of the swarm's. They have several causes, and two are mended.

**A standoff** (27011235, which had not settled after four hours). Shore withdrew its claim under the duty cycle, because a boat two hops off would jam it. That boat
withdrew because shore was its interferer. Both claimed again, and so on in every election. The duty cycle now waits only six rounds in which the boat neither sends nor hears a symbol.
The story never settled on two seeds of four, and now takes 475 to 1,018 s. It is `found/27011235`.

**A slow disk let pass the turns that it was ready for** (27020034). After three empty turns a boat took one in eight, by lot. The symbols that it had read by then
were for slots that it let pass. It now takes any turn whose first symbol is ready. The story takes 407 s, for 3,293, and is `found/27020034`.

**Cost.** A link may carry a little more where a relay has waited six silent rounds.

## Still open

- **A disk that reads about 300 kB/s cannot serve a whole model** (27010612, and in part 27020747). A symbol's number follows the schedule's clock, and a batch covers about
  seven seconds of it. Where reading a block takes longer, each batch is stale when it is ready. Allowing only one batch of a chunk in the disk's queue did not cure it.
- **Several whole models on a slow channel** (`found/1003102`). Nothing stands still there: 1 Mbps with a sense of 2 takes about 1,550 s of the 1,800 allowed, and a late recall makes boats fetch another.
- The others were not traced.

**An independent check** played the two mended stories on five fresh seeds each. All settled: 27011235 in 624 to 1,039 s, and 27020034 in 334 to 673 s.
