# Starved daemons that stopped transferring

**The problem.** An independent check ([finding AB](checks.md)) saw real daemons on a channel gain no chunk for minutes while the computer was overloaded. Starvation may cost time, but it must not stop a release.
The trial sends 2.4 MB to 18 boats, which takes about 30 s with cores to spare. Its radio is a relay, which is one thread of the check's own Python process.

## Wrong guesses

- **A schedule that nobody wins.** A beacon whose timer is over 1.5 ms late is not sent, and no pull is answered for a stream that a schedule carries. The debug log did show few beacons, but it also showed the floor taking turns, as it should.
- **A floor that sends one symbol each time it wakes.** That is so, and turns came about 8 s apart, where 3.5 s would do. But shore then sent five whole chunks in a row, and no neighbour gained any.
- **A relay that had crashed,** since in one run every station stopped logging the relay's forged datagrams at the same moment. In four more runs the thread was alive.

## The cause

The relay was starved along with the daemons. We made it note the age of each datagram, from the kernel's timestamp. It was carrying about 55 datagrams a second for the whole fleet, where one sender at 4 Mbps sends 310.
Its socket holds megabytes and serves them in order, so the delay grew until every frame was over a minute old, and the kernel then dropped thousands.

We then starved each side alone, on 343d066b. The last column counts from the fleet's start.

| What was starved | Seeds | The relay's worst delay | Result |
|---|---|--:|---|
| Both: four trials on one core | 9332, 9334, 9336, 9338 | Not measured | None finished within 200 s of the release |
| The same again | The same | 73 to 89 s | None finished |
| Only the relay, by a pause of 18 ms for each datagram | 9340 | 66 s | Not finished |
| Only the daemons: two fleets or more on one core, beside eight busy loops | 9332, 9334 | 1.4 s | Finished, in 146 and 152 s |
| The same at `nice 10` | 9336, 9338 | 0.1 s | No release was tried, since the boats did not all load their first model within the trial's 60 s |
| The same at `nice 10`, from the release on | 9336, 9338 | 0.2 s | Finished, in 187 and 265 s |

In the last row a thread that wanted to run had about 1% of a core at most. Links carried 0.7 to 1.1 copies on average in the four runs that finished, and the busiest 1.7 to 2.9.

So starved daemons are slow and do finish, and we changed nothing in the product. We cannot show that the first sighting had this cause, since its record has no delays, but it was on an overloaded computer too.

## The limit that this shows

The transfer needs a radio that drops what it cannot carry. A schedule allows 0.8 s of latency, a pull asks again within half a second, and a starving boat leaves a provider after about half a minute.
On a radio that is far slower than its configured `rate` and also queues a minute of frames, every answer is stale, and the repeats keep the queue full. The radios that we model hold 64 frames.
Senders on a channel could learn the delay and slow down, as they do on links. That would be a new mechanism, and we did not build it.
