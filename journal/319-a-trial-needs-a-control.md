# 319. A trial needs a control

## The problem

A trial asked whether the new release reaches shore and gets a score. A release can do both, and yet stop relaying, or stop
giving the metric that shore watches. A fixed demand cannot catch that, since many boats relay for nobody and print no score.

## The choice

The daemon that asks for a trial notes what it is doing, and the daemon on trial must do the same. Each trial has a fresh
note, so a neighbour that has sailed away costs one trial of three.

| Evidence of relaying | Why, or why not |
|---|---|
| A neighbour is heard | A wrong `radio.neighbours` breaks only the sending. |
| A neighbour's report is taken | An idle boat reports too seldom for a trial of 90 s, and acks go to learnt addresses anyway. |
| A new message that asks for an echo | Neighbours on 0.2.0 would not answer. |
| Every boat behind has shore's new list | In a crowd, one is always out of range or slow to greet. |
| **One boat behind has that list** | Chosen. Every hello already names its sender's list, and a rollback travels as a list does. |

Only the last was built.

## Several radios

One boat behind on radio 2 passed a config that had broken radio 1, and so cut off a boat that had no other.

| Evidence | Why, or why not |
|---|---|
| A boat behind is heard on each radio | No release could then remove a radio, even one that no boat needs. And a boat that is heard on radio 1 may have got the list by radio 2. |
| **One boat of each group that is heard by the same radios has the list** | Chosen. A group is not asked if it has all the radios of another, so a fleet that is fitted alike has one group, as before. |

A group can be a single boat, so a partly fitted fleet loses a trial to a boat that sails away more often than other fleets do.
