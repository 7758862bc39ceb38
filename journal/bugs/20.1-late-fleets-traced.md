# 20.1: some random fleets settle late (open)

**Found by** the swarm. Each story has 1,800 s to settle. Seven were replayed with a longer limit, and the chunks that any station gained were counted for each minute.

| Seed | Settled after | Where the time went |
|---|--:|---|
| 30138036 | 2,373 s | It seemed never to settle only because its run ended first. Sick releases are recalled one after another, and each recall needs another download. Its five idle minutes wait for a verdict. |
| 30138853 | 2,050 s | Its 15 idle minutes wait for a verdict. Every boat runs a sick version from minute 15, which shore calls suspect from minute 17, and recalls in minute 34. |
| 30139243 | 3,234 s | Chunks come in every minute. It is a channel of 1 Mbps under a cap of 0.5. |
| 3200000183 | 2,270 s | Chunks come in every minute from the fifth, under a cap of 0.2. |
| 3200001790 | 2,328 s | Chunks come in every minute, on three tracks under a cap of 0.3. |
| 3200001798 | 3,205 s | No two minutes in a row are idle, under a cap of 0.2. |
| 3000000039 | 2,597 s | The same, at 1 Mbps under a cap of 0.4. |

Seed 30139434 settles in time. Seeds 3100003129 and 1000000089 were not traced.

So in none of the seven does the whole transfer stand still. The count is for the fleet, and does not rule out one boat waiting while others gain. Nothing was changed.
