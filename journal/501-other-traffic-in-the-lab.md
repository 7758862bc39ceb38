# 501. Other traffic in the lab

Every figure that we had published assumed a silent channel, but the boats have no other radio for vessel control. A
rough trial, with free acknowledgements, suggested that a delivery then takes twice as long and loses most relayed
messages. Before changing the protocol we built an instrument that can judge such a change.

## What the protocol does today

Each row is one run of `scenarios/shared-channel.toml` with seed 8801, on the transfer of 0.3.0. On a silent channel that
took 816 s in the rough trial.

| Other traffic | Seconds | Lost | Alone | Added, worst minute | Added, worst boat | Wait for a hop, p99 | End to end, p99 | Busiest link | The rough trial |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `even`, 5% | 1,603 | 20.3% | 0.05% | 24.2 | 58.6 | 4.7 s | 4.2 s | 1.98 | 1,835 s, 23% |
| `even`, 10% | Only 888 boats by 7,200 | 27.6% | 0.14% | 42.3 | 92.1 | 27 s | 20 s | 4.46 | Not run |
| `relayed`, 10% | 1,663 | 78.6% | 0.3% | 94.5 | None has 100 | 7.2 s | 13.4 s | 1.72 | 1,346 s, 82% |

The wait for a hop counts lost messages too, so it can exceed the time from end to end. In the relayed run a boat had 59
messages on average, so **the limit on the worst boat says nothing there**, and a quicker delivery will have fewer still.

A cap is no cure. These are for 9 MB to the 100 boats of `bay`, which take 186 s on a silent channel:

| Cap | `even`, 5%: seconds | Added, worst minute; worst boat | `relayed`, 10%: seconds | Added, worst minute; worst boat |
|---|--:|--:|--:|--:|
| None | 328 | 19; 52 | 328 | 76; 91 |
| 0.8 | 545 | 12; 29 | 595 | 36; 57 |
| 0.5 | 793 | 7; 20 | 1,000 | 21; 32 |

So the manual no longer offers the cap as protection for vessel control.

## What to measure against

| Option | Verdict |
|---|---|
| The warm-up, or the time after the delivery | Too short for one boat's loss, and the fleet has other cuts and positions then. |
| A second whole run with no `publish` | It doubles the rig's time, and events that wait for a delivery never fire. |
| A second radio beside the first, as the run goes | The rig's radio has no time to spare. |
| Note each change to the medium, and play the traffic alone afterwards | Chosen. It takes seconds, and is the same code for `sim` and `rig`. |

The second radio carries none of Driftnet's frames, so beacons and reports count as added too. That errs against us, by
0.4 points at most in three runs of 1,000 idle boats, most of which is chance.

The same seed would not by itself give the same air. Boats were placed whenever the next frame came, which changed the
order in which they drew their next goals. Fades and each link's loss were drawn from the dice that every frame throws.
With other traffic, boats are now placed on time, and a link's loss and fades follow from the link and the time alone.
Without it the old draws remain, so that old seeds replay. With the links on the old dice, a test of fades and drift
blamed a nearly silent Driftnet for 15 points of loss.

## What "share" means

The share includes retries and acknowledgements, and retries depend on fades and collisions. A formula would be right
for one kind of air only, so the lab rehearses 20,000 messages three times and corrects the rate. Asked for 10% on the
archipelago, `local` took 9.9% and `relayed` 10.1% where they were busiest.

We first assumed that `even` could give every place the same share. It cannot, since a boat between two crowds hears both.

| Rates on the archipelago | Mean load over the highest | A tenth of the boats send under this part of their plain rate |
|---|--:|--:|
| Plain: one over the number of neighbours | 0.56 | 0.94 |
| 30 rounds of levelling | 0.60 | 0.52 |
| Those, and 5 rounds that trim the peaks (chosen) | 0.70 | 0.50 |
| 300 rounds | 0.71 | 0.01 |
| The best that a linear program finds | 0.90 | 0, and so do over half |

Holding the busiest place to the share would have left the mean at 70% of it, and flattered every later result. So for
`even` the share is the mean, and at 5% the busiest place has 7.2%.

## What it costs without other traffic

44 scenarios gave the same history and report as 0.3.0, byte for byte. They were `bay` on a channel, on links and on
capped physical air with drift and fades, `cove` with interference, and 40 of the swarm's mixed seeds. Timings on a busy
machine varied by a quarter, so we counted instructions, for 3 MB to `cove`: they rose by 0.3% on a channel and 0.2% on links.

## The race, the yardstick and the swarm

The yardstick's time is divided by the share that is left free. That is right for `even`, and generous for the other
patterns, which have their share in one place only.

The swarm's seeds from 800,000,000 draw other traffic, and keep their usual deadlines. Of the first 150, 149 passed.
Seed 800000116 settled after 2,142 s of 1,800, under a cap of 0.2, and takes 2,229 s with no other traffic. So it is the
open bug of fleets that settle late. The swarm's releases are small, and it sets no limit on other traffic's loss yet.

## Not built

- **The gate.** A station does not say when it rests, and a gate that read the schedule from inside the protocol would
  know more than a real one can. So the lab refuses it. Every hop passes through one queue of held messages, from
  which its wait is already counted, and a gate need only put off their times.
- **Further radios.** Stations use one, so `[radios]` is refused. The first radio can be switched off.
- Stations are not yet told their interface's counters, which the medium keeps. In the rig, other traffic reaches no
  real interface, so a daemon that reads its host's counters will see none.
