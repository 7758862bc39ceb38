# Running unattended

Tried as a new user would, shore was fit for a pilot in harbour and not for a night with nobody awake. It told nobody of a recall. It said
"could not load" and left the reason in a log at sea. And a boat whose detector was down when a stage arrived never ran that version.

## Waking someone

| Option | For | Against |
|---|---|---|
| Shore's state machine emits notifications | Nothing is missed | The protocol grows, and its loop would stand next to a dead link |
| Prometheus alone | No code | A finished rollout is an event, and not every operator has Prometheus |
| **A thread for each route reads the status every 2 s** | It cannot delay the protocol. The audit log is durable already, so a cursor into it loses nothing to a restart | A boat's trouble that came and went while a try hung was missed, [until it was mended](bugs/F7-trouble-while-a-try-hangs.md) |

The webhook runs `curl`. An HTTP library would have put a TLS stack in the process that holds the rollout key, and on every boat. In the test, a recall reaches its boat while the
webhook hangs with a limit of an hour, and is told after shore is killed.

The alert rules are tested on real daemons under Prometheus 2.42, and not on made-up series, which would pass with a misspelt metric. Each `for` is cut to a second there,
so the waits themselves are only parsed. Debian has no Grafana, so the dashboard's queries are run against that Prometheus, and its layout has not been seen.

## Why a boat is stuck

A report was about 100 bytes, and relays take up to 200. Asking a boat for its log would need a way from shore to one boat, and none exists. So each report has a diagnosis: 6 bytes when nothing is
wrong, and about 5 more and the line when a command has failed. The daemon works it out, and the node only carries it.

A line of 80 bytes nearly doubles an alarm, and a release that fails on hundreds of boats sends hundreds of alarms through a tenth of the air, with the verdict waiting. So outside a small stage the first alarm has
no line, and the repeat a minute later has it. A `health` command that fails by turns would have caused a report at each turn. With one forced report in five minutes, an hour of turns 30 s long costs at most 14.

The line is made printable ASCII by its type, so nothing that shows it can forget to. The price is that other scripts come out as question marks. A command that hangs has no line.

The first dashboard had a column for the reason. In a browser it was cut off before the exit status, so the reasons now stand above the table.

## Trying again

| Option | Against |
|---|---|
| Try every failure again on a timer | A model that does harm as it loads does it again on every boat |
| An exit status that means "later" | Only a script written for it knows, and a detector that hangs gives none |
| **Use the version that already ran as a control** | A failed `check` with no `health` command has no control. A model that knocks the detector over looks like an outage |

Hence the limit of three tries. The first idea was to clear the failure once the detector was seen to be down. That would have made such a model look healthy to shore between tries, and put off its recall.
So the boat reports the failure until a try succeeds.

The operator's order could have been a new kind of record. Gossip, the window, rotations and bundles would each have needed a rule for it. A stage has all those rules, so the order is a stage with a number, of
boats that are staged already. The mark of a failure keeps the latest order that was known, so an order gives one try however often the boat restarts or hears it. The number counts within an epoch,
or a thief could use up the numbers for good.
