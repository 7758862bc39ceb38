# Amendments and missing-report lists for any number of boats

**The problem.** An earlier study of scale found three faults. `revoke` called its own record damaged above about 8,800 boats, because it has an envelope of 34 bytes for each
boat and a record holds 300 kB. A roll call had the same limit, and so did `enrol --announce`, from about 2,200 boats with long names. Shore never polled a boat numbered from 5,000, so a good rollout
to 300 such boats had not ended after 57 minutes. And alarms were flooded for up to 50 minutes after their recall.

## Amendments

| Option | Why not, or why |
|---|---|
| A larger record | Every station bounds its memory by that limit, and a station on 0.1.0 would refuse the record and never get past it |
| A key tree, so that a revocation has log n envelopes | The best for air, but every boat would need keys that it was not provisioned with |
| A new kind of amendment for the rest of the envelopes | A station on 0.1.0 cannot get past it, and so would hear no rollback under a later key |
| **Several amendments of the kinds that exist** | An enrolment may already carry envelopes of the key in use, and may enrol nobody. A roll call is any enrolment that begins with shore |

So nothing new is signed. A change that fits stays one record. A larger one is cut into parts of 2,000 stations, which fit even with the longest names. The tests use 65,535 boats, where a revocation is 33 records.

One thing nearly went wrong. A daemon refused to start if it lacked the newest frame key, and between two parts that is true of most of the fleet. `Trust::shuts_out` now tells a boat that is waiting from one that
was left out, since the envelopes come by rising number. Version 0.1.0 does not, which is why a change is not cut unless it must be, although parts would cross a deep fleet sooner.

## Lists

Two bitmaps of 5,000 fill a frame. Folding numbers modulo 5,000, as questions do, is wrong here: a healthy boat that shared a bit with a sick one would flood its report for ever. So a list now carries one page of the two bitmaps, and
a station lays each page over those that it has. The rest of the node still sees one list. The polled boats are named outright, on any page, so a verdict never waits for a page's turn.

The rollout to 300 boats numbered from 5,001 now ends after 18 minutes, as it does with low numbers. A boat that misses its page floods late. That is unmeasured with more than one page in use.

## Spent alarms

A relay kept a flooded report while it differed from shore's list. After a recall the list shows no boat as unhealthy, so every old alarm differed, at every boat that it reached. The study's experiment dropped alarms whenever the list showed none,
but that also describes the first alarm of a new sickness. A relay knows the rollback itself, so it now drops an alarm about a version that is rolled back, unless shore asks for that boat.
A bench test shows that. The gain in air was not measured: the lab's share of control traffic ends when the fleet settles, before the old alarms begin to count.
