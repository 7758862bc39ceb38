# 164. Seeding and reports on the backhaul

## Copying a release

`publish` waits for a second copy, so the copy's time is the operator's. One copy of 45 MB takes 19 s at 20 Mbps with the packets' headers. If the first shore sent a copy to each of two others, both
would finish at 38 s. Instead each pulls the chunks that the fewest hold, in a random order, so the two complete each other. In the simulator both had all of it after 22 to 24 s, and a single peer after 20 s.

Chunks go in pieces of 16 kB, which other messages overtake, so a rollback does not wait behind a megabyte on a satellite link.

## Losing the shore that took a release

These are the seconds until the last of the 100 boats of `bay` held 45 MB, on seeds 1 and 2. Nothing was tuned on them. The two further shores lie beside the boats that are furthest from the others.
The transfer was that of f5e42a60.

| Shores | Channel | Links |
|---|---|---|
| One | 840, 845 | 339, 338 |
| Three | 688, 725 | 349, 347 |
| Only the two further ones, which is what the longer paths cost | 807, 829 | 332, 334 |
| Three, and the first is destroyed as `publish` returns | 831, 848 | 327, 321 |
| Three, and the first is destroyed when a boat holds half | 752, 751 | 337, 340 |

The loss costs at most 3% beyond the longer paths. The wrong guess was that three shores would be much faster than one. On links the median boat gained 6 to 9%, and the last lost 3%.

## Reports

A report is evidence only if it names the random boot in shore's missing-report lists, and a new boot makes every boat report again. If each shore signed lists under its own boot, the fleet would report without end.
So one shore is in charge, the others adopt its boot, and the boot passes to the next leader. A change of leader then costs no air.

A shore that has just connected has missed reports. The leader could send it its table, but the reports' ages and the evidence about clones would have to travel too. The leader draws a new boot instead, at most once a
minute. That costs what a restart of a lone shore always has.

During a partition each side has a shore in charge. At first a shore only noted the other side's stamp, and repeated its own list on its usual timer. A boat floods its report when the latest list
is wrong about it, so boats that the other side had heard kept quiet: with three shores all cut apart, a recall took 162 s, against 91 s with no cut and 112 s with one shore. A shore now treats the other's list as its own last one,
and answers whenever it disagrees. RECALL
