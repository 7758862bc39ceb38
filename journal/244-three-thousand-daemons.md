# Three thousand daemons and three shores

## The question

Every figure for more than 1,000 boats comes from the simulator, and so does every figure for several shores with more than a few dozen boats.
**Does the simulator still tell the truth for 3,000 boats and three shores, when the shore that took the release loses its power?** We compare the time to the last boat,
the percentiles, the copies on each link, the times of the stages and the promises, on one scenario and one seed.

One machine cannot answer that. A daemon has about 23 threads, so 3,000 need 69,000 of the 32,768 process numbers that our machine has. They also need 290 GB for their
deltas and models, where it has 125 GB of memory and less free disk. And 1,000 daemons [already wait for its 32 cores](47-what-real-processes-lost.md#a-relay-has-04-s).
