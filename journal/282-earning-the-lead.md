# 282. Earning the lead

## The problem

The lead went to whichever shore held a lease, and the stand-in was whichever had the lowest number. Neither asked whether that shore could do the job.
A shore that [kept crashing](bugs/13.1-a-crashing-leader-keeps-the-lead.md), had [no links](bugs/13.6-a-leader-without-links-keeps-leading.md) or was [new](bugs/13.4-a-new-shore-ends-a-rollout.md) thus kept the sound ones from it.

## Choices

The options on the right were judged by reading, and not built.

| Question | Chosen | Against |
|---|---|---|
| How does a new run lose the last one's lease? | It asks for no lead in its first 11 s, and a lease lasts 8 s. | Putting the run's boot in etcd's key would end the renewal, but the crashing shore would still race the others for the free lead. And 0.2.0 fails every read if that key is not a number. |
| Who stands in with no majority? | The shore that is in charge stays so. Nobody waits for a shore that dropped out in the last two minutes, or for over five seconds for any. | A least uptime only moves the fault to a shore that lives a second longer. |
| What does a leader with no links do? | After 20 s, and then every ten minutes, it lets the lease lapse. It takes it back if nobody else does, and goes on judging meanwhile. | Resigning for good would stop every rollout at the only shore that is up. A key in etcd for each running shore would tell the two cases apart, at a write for each shore and second. |
| Which alert? | `shore`, with the trouble `unreachable`. | A new kind of trouble would be an entry that 0.2.0 cannot read, and that pauses its rollout in the middle of an upgrade. |

## Cost

After all shores have started together, a rollout's own stages wait 11 s. Orders do not wait, and a recall needs only the stand-in, after 5 s. The only shore that is up signs no stage of its own for 11 s in every ten minutes.

## What is left

A shore that hears the others only by radio still gets no reports while it stands by, and needs two minutes to notice that they are gone.
