# Boats that reboot during a release

**The problem.** If a tenth of the boats lose power for 20 s in each minute, 45 MB takes about 1.4 times as long to cross a coast of 300 boats and nine hops. The target is 1.2. **It is missed, and nothing here was kept.**

**Where the time goes.** The calm run needs 2.3 rounds for each chunk, and this one 3.3. A boat misses one or two chunks, and so weighs several times as much as its neighbours, and gets a round nearly to itself.
About 85 boats share one sender's air, and they miss some 14 chunks a minute, in which there are under ten rounds. Some are made up by overhearing the next hop, and the rest stall the pipeline.

| Attempt, one run each on one fleet, good to about 25 s | Seconds |
|---|--:|
| Calm | 668 |
| Reboots | 945 |
| A chunk that is missing behind the boat's newest counts for 0.3 of its lag; for nothing | 943; 1,115 |
| No listener weighs more than one chunk behind the sender | 1,055 |
| `lag` of 0.4; of 0.15 | 909; 988 |
| Chunks of 400 symbols | 1,020 |
| No listener weighs more than the median of those at its own hop; than one chunk more | 912; 909 |
| That median, with a `lag` of 0.6 | 872, and 676 when calm |
| That, with an `xor_gain` of 1.5 | 860 |

The first two ideas fail because a chunk that a whole hop lacks is also a hole, and lag is what drives chunks outwards. The median tells the two apart, and [its code](125-median-lag.patch) is kept.
It reached 1.29, but alone it gains little more than the noise. It also changes every bid of the main job, which was being retuned at the same time, and we did not race it there.

On three fresh fleets the ratio is now 1.52, 1.46 and 1.41, where it was 1.50, 1.35 and 1.38. With the retuned election the tuning fleet gave 1.49. So it may have become a little worse.

**The roofline,** by reckoning. The unluckiest of 300 boats is down about five times, and ends some six chunks short. If all repairs waited for the end and were XORed five at a time, they would take about 160 s, which is 1.24.
Below that needs a code across chunks, so that one repair serves every boat whatever it missed. That is the idea left to try.
