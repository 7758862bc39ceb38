# 81. An alert must last a minute

## The problem

In `sim`, 120 boats took a good release through a storm of three minutes in every five. The release was never recalled and the rollout
ended at 1,520 s. But the verdict then alerted five times in 17 minutes, for 5 to 11 s each. At the edge of a storm the boats on the release report
their fall a little before the held-back boats do, and a verdict with no memory cannot know that its doubt is new. Each of those
would have woken somebody. The verdict also flipped between healthy and in doubt 11 times, and each flip was an entry in the audit log.

## Options

| Option | Outcome |
|---|---|
| Give the verdict a memory | Rejected: any shore must reach the same verdict from the same reports |
| Date the doubt by the boats' own time of falling | Not tried. The doubt comes from which reports have arrived, which no boat knows |
| Shore raises an alert only once it has lasted 60 s | Chosen. The longest false one was 11 s, and a real one is late by a minute after waiting several |

Recalls are not delayed. Of a stage that has passed, only alerts, their ends and recalls go in the log.

A restart has the opposite fault: the reports that an alert rested on are gone, and the verdict needs 25 minutes to miss a boat again. So an
alert in the log stands after a start until the version is healthy with every staged boat heard, or for half an hour. A shore that hears no
boat at all ends no alert.
