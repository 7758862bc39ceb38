# A shorter start, and no needless `stop`

**The problem.** Out of shore's range, which is 870 boats of 900, every start left the detector without a model for 20 s. A boat that had been off during a rollback also ran `stop` before it loaded a sound fallback.
And a rollback that was given again after a rotation could stop a sound detector.

## Witnesses

A boat waits because its disks may be old, and a neighbour's hello is no evidence: it may be a recording, or one liar under three names.

| Option | Why not, or why |
|---|---|
| Count agreeing hellos | Names are not signed |
| Ask shore, over many hops | A round trip for every start, and no gain when shore is away |
| Sign every hello | 190 bytes more for ever, and a recording would still pass |
| **A challenge, signed with the digest by three licensed stations** | Costs nothing except at a start |

A witness answers only once its own full wait is over, so a harbour that restarts together cannot vouch for itself. Its way to shore must not lead through the asker. A signed digest that differs blocks the short wait,
even if a liar overwrites that station's hello. Moving forward still waits 20 s.
In the simulator a boat with five neighbours has its model after 5.1 s on both radios, on each of nine seeds, and one with two after 20 s.

The shorter start exposed a fault in the old verdict. Canaries that lose power every 12 s had never loaded their model. Now they scored for a few seconds of each run, and shore forgot their fall at every restart. The recall came at 1,502 s, for 392.
So the short start waited for the new verdict, under which those three tests pass.

## `stop`

While a fallback waited for the boat's records, the rolled-back model was stopped after 3 s. But that wait always ends before the ordinary deadline, so the early `stop` bought 5 s less of the bad model at the price of an outage. It is gone.
Behind one relay, real daemons now load the fallback after 8.6 s, and run no `stop`.

Taking it out broke a test with a detector that needs 18 s to load. After 8 s of waiting, the deadline at 26 s broke into that load. The wait now leaves room for the slowest load that the boat has seen.

A boat suspects that its disk was put back when a record arrives before its first load. Any rollback or amendment counted, in the node and separately in the store. Both now ask one question, `Record::may_forbid_more`, which
a second rollback of one version, an enrolment and a revocation all fail. The first form of that went by the number alone. A review pointed out that later keys can use a number again, so it now goes by the releases.
