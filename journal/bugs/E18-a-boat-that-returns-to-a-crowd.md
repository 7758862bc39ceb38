# E18: a boat that returns to a crowd on links breaks the cap

**Open.** It is narrowed down, but the frames of the worst ten seconds were not listed. No fix has been tried.

**Seen.** In the swarm's story 95001112: 326 boats in one crowd, on links of 2 Mbps under a cap of 0.2. One radio reached 23.1%.
On eight other seeds the story kept the cap, and on `175651d` it broke it on three.

**Traced,** by cutting the story down. It takes one event: a boat's disk is put back to before a rollback, a release and its stages. Without that, the busiest radio has 7.4%.

| Three releases are rolled back, and one boat | Busiest radio |
|---|--:|
| hears them, and restarts later | 10.4% |
| has its disk put back to before them | 27.8% |
| is switched off meanwhile, and then starts | 25.6%, and 23.4 to 26.5% on three other seeds. 27.7% on `175651d` |

So no fault of the disk is needed, only a boat that has missed some records. With one rollback missed it was 13.9%.

**Likely cause.** On links a boat's neighbours cannot overhear each other's answers. So hundreds may send it the same records, each within its own pace, and fill its radio. That the busiest radio is this boat's is inferred.

**A fix might be** for a neighbour on links to answer a boat that is behind by lot, with odds by the size of the crowd. A rollback must still reach that boat at once.

**Test.** `E18-95001112` in `verify/known-bugs` is the table's last row.
