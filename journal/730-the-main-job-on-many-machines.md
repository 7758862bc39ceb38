# The main job on many machines

## The question

On one idle machine with 32 cores, 1,000 daemons with two radios took 625 s where the simulator takes 418
([stripes](601-stripes.md)). Is the host to blame, or the product? One machine cannot say, since it is the suspect.
We need the same fleet with cores to spare, which by `scenarios/rig.md` is a hub and ten hosts of eight cores.
The same hosts should show where the time goes on one radio, what other traffic does to 1,000 real daemons, and whether they keep
their promises when whole machines fail. Power cuts need only three small machines.

The first runs pointed to senders that wake late. Whether a longer queue mends that needs both programs side by side, at full size.
