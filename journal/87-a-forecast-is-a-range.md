# A forecast is a range

**The problem.** Shore gave one time for a delivery, and that was out by over a fifth for one short release in six ([F1](bugs/F1-the-dice.md)). Five changes to the estimate had not cured that.
The aim is now a range that is right 19 times in 20, both during a delivery and before publishing. The estimate itself is unchanged.

**The measure.** `drawn_deliveries::draw` gives a fleet of one of the ten kinds, either radio, a loss of 5%, 20% or 30%, and on odd seeds an earlier release. Shore's answer is read every second.
"Right" is the share of those answers, among the ones that have a range, in which the true time left lies within it. Each delivery counts the same. Width is a share of the delivery's whole time.

## The shape of the margin

Each side was fitted apart, on 148 deliveries of 1 to 20 MB to fleets of 40 to 150. The score is the margin plus 80 times any miss, so lower is better. *T* is the expected whole time, and *L* the time left.

| Margin | Channel, sooner | Channel, later | Links, sooner | Links, later |
|---|---|---|---|---|
| *aT* | 0.262 | 0.401 | 0.171 | 1.074 |
| *aT + bL* | 0.250 | 0.352 | 0.121 | 0.889 |
| *a*√*T* + *b*√*L* | 0.277 | 0.434 | 0.193 | 0.602 |
| ***aT + b*√*L*** | 0.230 | 0.397 | 0.172 | 0.602 |

The last has the best sum, and was chosen. Its constants were then rounded outwards. I had expected a plain share of the whole to do. On links it must be 100% to cover short releases, which says nothing of long ones.

## On fleets that nothing was fitted to

| Fleets | Radio | Deliveries | A range is shown | Right | Width | Right at every second |
|---|---|---|---|---|---|---|
| 40 to 120 boats, 1 to 30 MB | channel | 55 | 97% | 100% | 0.52 | 55 |
| The same | links | 45 | 87% | 98.3% | 0.70 | 35 |
| 1,000 boats, 2 to 9 MB | channel | 7 | 84% | 100% | 0.53 | 7 |
| The same | links | 7 | 90% | 95.2% | 0.82 | 4 |
| The bay, 2 MB, which was the bug | channel | 100 | 95% | 100% | 0.66 | |
| **Twenty boats and one that is nearly deaf** | links | 150 | 91% | **73%** | 0.39 | |

The ranges are wide, since they count the first seconds too. No range is shown before any boat has reported, or once the likeliest time has passed.

Before publishing, the range is 0.7 to 1.3 times the time scaled from earlier releases on a channel, and 0.7 to 1.7 on links. It held for 54 of 55 fresh deliveries.
With no history it is 0.45 to 1.7 times the airtime's estimate, and held for all 59. That range is for 40 to 1,000 boats: a handful on one network is quicker.
Nothing was measured under a cap, with over 30 MB, or with real daemons.

## The miss: a nearly deaf boat

That boat takes twice as long as the rest. I guessed that the estimate was to blame, since it draws a slow boat's pace towards the fleet's. So I let the upper end follow the slowest boat's own pace
([the patch](87-slowest-boat.patch)). On 24 seeds that took the range from 73% right to 78%, and from 0.39 wide to 0.56. Drawn fleets gained nothing. It was dropped.

The guess was wrong. Even with the patch, the range is nearly always wrong in the first 90 s of about 350, when little or nothing from that boat has got through, and right 92% to 98% of the time after 120 s.
Covering that would mean doubling every early forecast on links. It stays a limit, and its test is expected to fail.
