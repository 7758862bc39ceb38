# 973: an order in doubt

**The problem.** [Entry 971](971-a-voided-pause-waits-for-shores-word.md) made two wrong guesses, and an independent check loaded a paused version by each.

- That a pause matters only where it stops a boat. It also matters for the boat that is away, and the boats that already run the version are
  then its only keepers ([40.42](bugs/40.42-a-pause-that-stops-no-boat-in-reach.md)).
- That shore can wait until it is safe to sign a backup's resume. It waited for most boats, and the boat with the later pause was not among
  them. No wait covers a boat that is away for weeks ([40.43](bugs/40.43-a-backups-resume-ends-a-later-pause.md)).

## What ends a voided pause

Numbers alone cannot decide, since a thief's pause may have the highest. Nor can the key alone, since a restored shore signs old orders with it.

| Option | Why not, or why |
|---|---|
| Shore never signs an old resume, and pauses the rollout for any boat that tells of a voided pause | Safe, and the least code. But one boat that had missed a resume would stop the whole fleet again, and an island, which cannot ask, would stay stopped with no notice. |
| Boats always compare numbers, and shore outbids a thief | Every shore would have to log a thief's number and sign above it. An incredible number cannot be outbid, so boats would need shore's test of what is credible. |
| **The order says whether its shore is sure of it** | Chosen. It costs one byte. An order in doubt replaces only an earlier voided pause, and any other replaces them all. |

The boat with the later pause now decides for itself, whenever it returns. It keeps its pause and tells shore, which pauses the rollout for all.
Shore no longer waits before it signs, so that rule is gone, and exports have the resume again.

**Three kinds of order are in doubt.** The check found the first, and reading the code found the other two.

1. A resume, or a pause that frees some boats, from before a restore.
2. Such an order that a restored shore has learnt from the boats in reach, which may have missed a later one.
3. A voided pause that frees some boats, once shore has entered it. It used to get a new number, and so replaced every later pause. It now keeps
   its own. If a still later one comes, shore stops all boats, so a thief with a boat can make two entries at most.

A pause for all boats is never in doubt, since it frees nobody. A thief's order that a sound shore hears in place of the operator's is not in doubt
either, or shore would go on to learn his resume.

## Who tells shore

Every boat that holds a voided pause does, and tells its neighbours too, so that one which has shore's answer corrects it. After a planned rotation shore's
signature comes within the ten seconds that they wait, and no report is sent. Otherwise each boat sends about 200 bytes at once, after 30 s, and at doubling
gaps, until shore answers. That is arithmetic. It is what a pause of a stage of 100% cost already.

**What is left** is the time between a rotation at sea and the return of a shore ([40.44](bugs/40.44-a-boat-that-returns-before-shore.md)).
