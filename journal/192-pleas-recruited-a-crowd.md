# Pleas recruited a crowd of delegates

## The problem

Some runs of `swell` lost a minute or more early on. This is seed 2, with 1,000 boats:

| Second | Delegates in a delegate's range | Winners in range of another winner | Symbols that a boat gained in a round |
|--:|--:|--:|--:|
| 90 | 45 | 7% | 210 |
| 150 | 73 | 19% | 145 |
| 215 | 71 | 16% | 183 |
| 330 | 37 | 2% | 229 |

A boat in a fade starves, and pleads. Every holder that heard a plea drew lots to become a bridge, with odds that doubled every four seconds. The lot was meant to begin anew with each boat that stepped in,
but that did not hold it back: 38 pleas came with 128 bridges. Each newcomer added to the talk, and no neighbour knew whom it would jam. More boats then starved.

## The change

The lot is gone. A boat steps in only when a plea names it as the provider, which is one boat for each pleader. It stays for 20 s, or for as long as it wins rounds.

The same seed then had 8 pleas and 7 bridges, raised no alarm, and took 840 s. The lot had been added for a liar that poses as a bridge, and that test still passes on all of its 24 seeds.

A holder makes an offer only once it has finished, or starves itself. So a relay that such a liar hides may now step in later than before. We did not measure by how much.
We also did not time this change apart from [the others](195-the-figures-on-harsh-air.md). A run of `sea` had about 300 bridges, so it probably gains as well.
