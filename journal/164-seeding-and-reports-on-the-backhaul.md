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

On a coast of 300 boats and a fresh seed the loss also cost 3% on a channel, and nothing on links. [The results](results-before-0.4.0.md#several-shores) have those figures.

## Reports

A report is evidence only if it names the random boot in shore's missing-report lists, and a new boot makes every boat report again. If each shore signed lists under its own boot, the fleet would report without end.
So one shore is in charge, the others adopt its boot, and the boot passes to the next leader. A change of leader then costs no air.

A shore that has just connected has missed reports. The leader could send it its table, but the reports' ages and the evidence about clones would have to travel too. The leader draws a new boot instead, at most once a
minute. That costs what a restart of a lone shore always has.

## A shore that is cut from the backhaul

During a partition each side has a shore in charge, and each attracts the reports of the nearest boats. The first design let their lists take turns on the air, so that boats would flood what either
side lacked. It passed its test on one seed, and failed on others. A boat floods once the lists have missed it for 20 s, and every list from the side that had heard it reset that timer.
Answering the other side's list sooner did not help.

The cause is that the reports are split. The old stand-by of a second shore already cures that: a shore that hears a higher one by radio stops attracting reports, so one shore hears the whole fleet.
The leader ranks highest. A shore that hears no other judges its own boats, and so does one that has heard no other for two minutes.

These are the seconds from `publish` until a sick release is recalled, in the simulator, with the cut just after the stage.

| Shores | 12 boats of `coast`, staged to 50%, seeds 1 to 8 | 100 boats of `bay`, staged to 10%, seeds 11 to 14 |
|---|---|---|
| One | 93 to 114 | 93 to 95 |
| Three | 91 to 93 | 93 to 94 |
| Three, all cut apart, with lists in turn | 159 to 722, on six seeds | not run |
| Three, all cut apart, with the stand-by | 89 to 127 | 94 to 114 |
| Three, with the first cut off and the stand-by | 90 to 106 | 96 to 118 |
