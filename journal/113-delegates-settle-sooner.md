# Delegates and subtrees settle sooner

## The problem

Two minutes after a fleet started, it had [twice the delegates](112-lists-in-beacons.md) that its rules should give, and their number went on rising during the release.
Shore's count of the boats behind it was about ten times too large, so the importance of most relays was at its ceiling and told them apart from nothing.

## The causes

| Cause | How we knew | Now |
|---|---|---|
| A boat that was named as a parent stayed a delegate for 90 s, and named its own parents meanwhile. Every boat starts as a delegate, so each hop took 90 s more to settle. | A survey fleet went from 659 delegates to 482 in 40 rounds. | A boat stays while some delegate's latest greeting names it, and for 10 s more. That fleet now starts with 577. |
| Boats five or more hops out starved before the first chunk could have reached them, and their pleas recruited bridges. | There were 240 to 810 pleas and 70 to 155 bridges in a run, nearly all from the 40th second. | The floor's first wait grows with a boat's hops. |
| Subtrees were added up by the hops in hellos, which in a crowd are minutes old. Two boats could each count the other as further out. | In harbours the count at shore stayed at its ceiling for over 40 rounds, and then fell to a tenth. We inferred the loop, and did not trace one. | A greeting carries the hops for which its subtree was counted. |

## Delegates at each hop

The far rim of a crowd hears 24 delegates that are nearer to shore, so it had none of its own and spoke only by volunteering. A boat is now also a delegate while fewer than three
of the lower-ranked delegates around it are as far from shore as it is. In the faultless model that gains 2 s over 120 fleets, and 18 s on the twelve anchorages.

## Tried in the models, and not kept

Each figure is the change in the mean over 120 fleets, unless the row says otherwise.

| Option | Seconds | Why not |
|---|--:|---|
| Any boat may send | -14 | It is only a bound. The control slots cannot hold a crowd's bids. |
| A listener steps in if its plan would have beaten the winner's | -7 with 20 such trials in a neighbourhood, and +1 with 8 | It is a fifth kind of delegate, and each newcomer makes lists stale. |
| 40 delegates in a neighbourhood | -9 | With beacons played, 32 delegates cost 2 s on 80 fleets. |
| 12 delegates | +13 | |
| Two or five parents, or no preference for one that is a delegate already | -1 to +2 | |
