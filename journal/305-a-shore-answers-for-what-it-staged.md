# 305. A shore answers for what it staged

## The problem

A lone shore that heard another of higher rank stopped judging. The other may be a thief's, or unable to sign, and then [nobody recalled](bugs/13.7-a-shore-that-stands-by-recalls-nothing.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Stand by only for a shore that shows a licence. | A shore on 0.2.0 shows none in its lists, and a stolen shore has one. |
| Judge by the reports that it overhears. | On links it overhears next to nothing. |
| Take the lead for a minute now and then. | Its lists lack the other's holds, and each change of boot makes every boat report. |
| **Go on taking reports, under the leader's lists, if it staged the version on trial.** | Chosen. |

It dates reports by the leader's boot, and polls the boats that it misses when it repeats the leader's list. It signs no stage. A shore that staged nothing on trial, such as an old one that has turned up, stands by as before.

On real daemons, with twelve boats and a leader whose signer failed, the sick version was recalled after 6 s in two runs of two. Before, it was still live after 200 s. With no sickness, and with every boat falling alike, it recalled nothing in one run each.

## Cost, and what is left

The two shores then split the reports, and the leader gets the rest only by asking again or by floods. We did not measure that in a large fleet. Both alert until one is stopped.

The shore that stands by hears only the boats that are nearer to it. A thief who changes the program can still starve it, with a false clock or a stream of new boots, so the remedy is still a rotation.
One of several shores that stands by does not judge, and orders still do not pass between shores that were not set up together.
