# 880: reports go round a cut in the backhaul

The backhaul assumed that a station reaches every shore or none. Records and lists never needed that, since each station passes
them on. Reports went one hop. Two bugs came of the difference: [40.20](bugs/40.20-a-gateway-at-a-follower-hides-a-sick-release.md)
and [40.21](bugs/40.21-one-broken-link-silences-two-shores.md). The simulator could not show either, because it cut the backhaul
only into sides. It now has `backhaul.unlinked`.

## Passing reports on

Only the last option was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Pass on only what a gateway sends. | It leaves out the broken link between shores. |
| Every shore repeats every report once, and remembers hashes. | Three sound shores would send four copies, not two. A short memory lets a report circle on a congested link. A long one swallows a piece that a boat sends again with the same bytes. |
| The first station names one peer as the way to each other shore. | It covers two hops. A gateway at a follower, and one broken link, make three. |
| **Each station tells its peers which shores it reaches, and a report that is passed on names the shores that have been sent it** (chosen) | |

The set of names grows at each shore, so nothing circles, and no station remembers anything. On a whole backhaul nothing is passed
on, and a report has the bytes that it had on 0.4.0. A gateway on 0.4.0 does not say whom it reaches, so its reports are passed on
regardless, and shores drop the repeats as they do those of the radio.

A gateway may be captured, and its reports are passed on before they are verified. So a shore passes on at most 500 a second for each
gateway, after a burst of 5,000, and none that is longer than a frame.

## Standing by

The first idea was that a shore should stand by only for lists that it has heard by radio. That is wrong. The cut shore would go
on signing lists under its own boot, those would cross the backhaul too, and each shore would discard the reports that name the
other's boot. So the shore still stands by as a judge, and the only question is whether it attracts reports.

It does so while the backhaul has a way to a shore that judges. "Some peer reaches a shore that I do not" is not enough, since two
shores that both stand by could take each other for the way. So each station tells its distance from a judge, up to eight hops. With
no such way, the reports are left to the radio as before. A shore that passes reports on also dates them by the leader's boot, so its
own `status` stays fresh.

## Numbers

The test plays 18 stories: a gateway that reaches each single shore, each broken link with each group of boats harmed, and each shore
joined to the others only by a gateway. With the fix switched off, the sick release is recalled in 5 of them. It now is in all.

The first version of the test harmed four boats of sixteen, at a stage of 100%. That is not recalled even on a whole backhaul, so
the harmed group is now nine boats of twelve.
