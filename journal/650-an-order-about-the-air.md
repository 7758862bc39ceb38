# 650. An order about the air

**The problem.** The only way to stop a release that was sent by mistake was to roll it back for good. A cap needed a config
release and a restart of every daemon, and nothing could tell a fleet in harbour that vessel control did not matter just now.

## How it travels

| Option | Why, or why not |
|---|---|
| A record | A boat on 0.3.0 drops a kind that it does not know, so its digest would differ for good. Records also have no clock. |
| A new task in shore's list, as [a hold](224-holds-and-logs-from-shore.md) is | 0.3.0 would refuse the whole list, and with it holds, polls and the answer that ends its upgrade's trial. |
| A hold for no boats, with the order hidden in its fields | Old boats would relay it. But it gives a signed kind a second meaning, and lists give way to a download, which is just when a pause is wanted. |
| **A statement of its own, spread by Trickle** | Chosen. 0.3.0 skips the message. The price is that an old boat does not pass it on. |

Only the last was built. Plain Trickle leaves out a boat whose one neighbour is in a crowd, since a boat that lacks the order
has nothing to say. So each station tells a new order once anyway, and again every five minutes.

The confirmation had the same trouble: old relays check a flooded report, and old shores read it. It therefore rides in the list of
neighbours, as a boat's radios do. A new program always adds one entry there, of three bytes, and that is how shore knows which boats
cannot obey. The daemon's version number could not tell, since it only changes at a release.

## Time

Shore counts the order down as it does a hold, and signs a new edition with the time left every two minutes. A boat takes the lesser of
its own count and the edition's. We first meant to let an edition set the boat's count, so that shore and boats would agree after
an outage of shore. But recorded editions, fed to a boat one by one, would then add up to 360 times a day's order. So boats end on time, and shore
ends the order too once most of the fleet reports that.

For all the air, every doubt ends it sooner: a restart of the boat, a neighbour's word on the lease, and shore's wall clock.

## What a pause is

| Option | Verdict |
|---|---|
| Senders stop | Left. A sender cannot tell a boat with no model from any other, least of all one on 0.3.0. |
| **Boats stop asking, and senders serve whoever still asks in a fifth of the air** | Taken. No message of the transfer changed. |

A boat that asks for nothing must not count that as starving, or the whole fleet would search for the whole model two minutes later.
The verdict had the same fault: after an hour of silence from the canaries' download it drew more boats, and then alerted.

## Figures

15 MB to the 100 boats of `bay`, one simulated run each with seed 1. The cap is ordered after 20 s, and the pause after 40.

| | Channel | Links |
|---|--:|--:|
| No order, s | 295 | 120 |
| A pause of 600 s | 902 | 717 |
| Copies sent for each boat, without and with the pause | 0.244, 0.255 | 1.37, 1.38 |
| Until the last boat has the order, in mid-delivery, s | 15 | 7 |
| An ordered cap of 30% | 1,026 | 510 |
| `radio.share = 0.3` from the start | 1,214 | 708 |

An ordered cap is on a release's bytes, by the short spells that yielding uses. It is quicker than the config's, which must also leave room for talk.

## The forecast

Spells were counted as a cap of their share, but no cap is under 0.2. So under a cap of 0.2 the forecast left yielding out. What goes beyond
that now comes off the rate. A pause would also have passed for a slow pace, in this forecast and in the next three. So shore keeps the
speed that a delivery has had over time, and restates each reading as if the present speed had held throughout.

## Three late mends

| What showed | Cause | Mend | Figures |
|---|---|---|---|
| Shore's neighbours heard of a pause after 28 s | The delivery drowned the first tellings, and Trickle then slowed. | The interval stays shortest for 20 s, or until a neighbour says the same. | The dozen, seed 1: 0.83 copies, now 0.52. Seeds 1 to 8: 0.51 to 0.53. |
| After a pause of 40 minutes, a stage with a soak of 30 s drew more boats | Reports' slots grow with a stage's age, so the soak seems to end before it has filled one (from reading). | After a pause, inconclusive scores get three minutes, as with a long soak. | Seeds 1 to 12: 9 drew, now none. All still show "inconclusive" first. |
| A cap of 20% for 20 s cost minutes | A schedule's age is counted in its present rounds, so the cap's rounds of 33 s made it too young to change. | Rounds that are 2.5 times too long change at any age. | One boat, 20 MB, seeds 1 to 3: 167 s lost, now 80. |

Two long rounds still follow a short cap, since a change that has been announced is not taken back. Two guesses at the extra draw were wrong, and were
taken out again: a second baseline, as after `may_switch`, and not asking for reports during the pause.
