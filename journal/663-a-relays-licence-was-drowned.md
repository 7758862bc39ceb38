# 663. A relay's licence was drowned

## The problem

The story of a greedy boat that comes late to a crowd takes about 140 s, but a few seeds took 190 to 250. The lone relay behind the crowd
lacked one chunk, and none of its eight holders bid to send it. We suspected the progress check and the schedule's clock. It was neither.

The stall began as the fleet turned wary. In seed 81, the holders then heard the relay 439 times and could not check its proof, since they
lacked its licence. The relay showed that 22 times, which was all that its ration allowed: five at once, and then one in 12 s. Most of the crowd
cannot hear the relay, and talks over it. For a minute and a half, only the boat behind it got the licence.

## The options

| Option | Seed 81, in seconds | Why it was taken or left |
|---|--:|---|
| As it was | 248 | |
| Show it whenever it is asked for | 158 | One captured boat could then lengthen every beacon of a crowd. |
| **Ration it by the number of neighbours** | 158 | The best. It is 12 s among 36 or more, and falls in proportion to 2 s among six, so a neighbourhood's answers take no more air than a crowd's did. |

Seed 109 went from 172 s to 150, and seed 11 from 170 to 168. Only one seed in 170 had the long stall, and only 62 were played again, so we cannot say how
rare it has become. A relay that has many neighbours of its own gains nothing by this.

The change is not merged. It moves the dice of every wary run, and has not been through all the tests. It is on the branch `ration-licences-by-neighbours`.
