# Blends, for the slowest boats

**The problem.** On `open-water-channel` the median boat finished at 780 s and the last at 867 to 914. A trace by round
showed why: the last 18 rounds moved 0.3 chunks a boat. Boats that had sat between two senders each lacked one or two
old chunks, all different, and a round could serve only one of those in each cell.

| Option | |
|---|---|
| Mend holes as they appear | A hole costs a cell one round whenever it is mended. Nothing is saved. |
| An outer code: parity chunks in the manifest, any 42 of 48 | Cures the tail. But a relay that is complete must read the whole delta to make parity, a straggler must read it all to decode, and neither helps before the end. Not built. |
| **XOR up to five chunks in one symbol** (`6d30e1e`) | Any holder can do it, with no change to the manifest. It serves all who lack exactly one of the five. |

Reed-Solomon is linear, so the XOR of symbol *n* of several chunks is symbol *n* of their XOR. A listener encodes the XOR
of the chunks that it has and takes that out, so plain and blended symbols add up to one chunk. A blend is made only from
verified chunks, and its result is checked against the signed hash like any other. The frame had four bytes to spare.

The sender adds a chunk if it brings four times the good that it spoils, since a listener that lacks two gets nothing.
Old holes then ride free on new chunks, all through the run.

| 9 MB in 42 chunks, two seeds | Without | With |
|---|---|---|
| open water | 207, 211 | **191, 189** |
| archipelago | 205, 207 | 206, 200 |
| archipelago, median boat | 191, 193 | 181, 186 |
| `isles` | 216, 220 | 215, 217 |
| `sparse` | 288, 290 | 288, 290 |

At full size, open water went from 893 and 867 s to 818 and 800.

**The wrong guess** was that the archipelago would gain as much. Its last island lies behind a strait that needs three
rounds a chunk whatever is blended; the others finished sooner and it did not. **The cost** is one more encoding and up to
four more chunk reads for a listener that uses a blend.
