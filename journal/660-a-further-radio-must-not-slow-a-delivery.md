# 660. A further radio must not slow a delivery

## The problem

A short, slow or partly fitted further radio made deliveries slower than one radio did, once by two thirds.
[Entry 601](601-stripes.md) suspected the subtree weights, and stripes that go by nominal rates. **Both guesses were wrong.**
Every figure is the seconds until the last boat holds 45 MB, from one simulated run. Such a run varies by 15 to 40 s.

## The guard took honest boats for liars

The trace of the worst fleet showed holders sending chunk 28 beside listeners that still lacked chunk 8. The progress check calls a
listener slow once the sender has gained six chunks more than three times the listener's gain. A radio of 11 Mbps brings five chunks in the
time of one, so every boat without that radio was slow. A slow boat weighs no more than one that is a chunk behind the sender,
and these senders lacked nothing. Starved boats then pleaded, the floor took air, and the fleet turned wary.

The check now credits a station that has several radios with a third of a chunk in each round at most, which is what one radio brings.
A liar is found as soon as on one radio. The floor had a like fault: a quick radio that the first one fed was always starving by its own
clock, and made the fleet wary. It now waits as long as the first would. Those two changes were only measured together.

| Fleet | Further radio | One radio | Before | No progress check | Both changes |
|---|---|--:|--:|--:|--:|
| 150 patrols, seed 6100017 | 11 Mbps on a connected third | 717 | 1,009 | 523 | 575 |
| The bay, seed 3 | 11 Mbps at half the range | 840 | 943 | 825 | 851 |
| 100 convoys, seed 1 | The same | 850 | 1,074 | 857 | 849 |

With no progress check, the two short radios still drew 8,000 to 10,000 pleas, and turned every boat wary. With both changes the bay had none.
A gateway that gains chunks by its backhaul probably misjudges its neighbours in the same way. That was not tried.

A radio that loses 60% of its frames needed nothing. It took the bay, the convoys and the survey from 840, 850 and 905 s to 720, 693 and
766, because a radio that has finished its stripe helps with the other. So stripes still go by nominal rates.

## A slow radio of long range

It had the fewest hops to shore, so it drew the reports, and left the first radio's election no sense of outwards.

| Option | Result |
|---|---|
| A price for each slow hop | Not built. At eight hops each, a chain of eight slow radios would have no way to shore. |
| Use it only while the others have no way | Not built. Boats take each other for that way, count up to 64, and begin again. |
| Its way counts as at least 32 hops | The reports stayed on the first radio. But when that died at shore, boats took 250 to 350 s to count each other up to 32. |
| **At least three hops more than the others have lately had** | Taken. That floor falls at once, and rises by a hop a minute, up to 32. |

Twelve boats at four hops handed in their logs in 65 s on one radio. Beside a radio of 2 kbps that reaches shore from all of them, they took 384 s
before, and 65 s with the floor of 32. Beside 250 kbps at three times the range, a delivery to 100 boats of the survey took 950 s before and 926 s with that floor,
for 905 on one radio. The patrols above took 686 s, for 717.

Only nominal rates decide which radio is slow, so one that reaches far and loses nine frames in ten still draws the reports.
