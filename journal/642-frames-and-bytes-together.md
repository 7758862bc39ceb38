# 642. Frames and bytes together

## The problem

Other traffic is what is left of an interface's totals once Driftnet's frames are taken off ([592](592-what-a-host-can-count.md)). That
counted frames alone, with a debt for those in the queue. So each symbol that the kernel dropped cancelled a heartbeat, and
ARP, which is known only by its length, was not known while the queue swung.

## The options

| Option | Verdict |
|---|---|
| `IP_RECVERR`, so that the socket reports drops | It tells only of frames that are refused as they enter. A managed queue drops at its head. |
| The queue's own statistics, by netlink | Wi-Fi's queues are inside the driver, and a firewall's drops are in neither. |
| Count only while sending no symbols | Shore may send in every round. |
| **Solve for the missing symbols** | Chosen. |

There are two totals, and so two equations. Symbols have one length, so each reading is taken as a whole number of symbols that are missing, plus
other frames. The fewest symbols that leave possible frames give the least other traffic that explains it. It does not matter whether they are late or
dropped. A heartbeat is then counted exactly, and so is ARP.

**The first version still yielded to ARP on real daemons, although its tests passed.** We had guessed that talk is hardly ever in the queue at a
reading. But a sender queues a message behind each batch that it times. One short frame missing, beside five ARP requests, was explained
as a symbol missing and five frames of 300 bytes. A queue is first in, first out, so the talk in it is the latest. The last eight such datagrams
are now tried too. Also, one router solicitation made all the ARP of its second count, so frames now count only as far as their bytes exceed ARP's.

| On real daemons, one run each | Before | Now |
|---|---|---|
| A sender's kernel drops 1% of Driftnet's frames, and its host sends a heartbeat | Not seen in 150 s | Seen within half a minute |
| A sender looks for five absent hosts | It yields after 19 s | It has not yielded after 120 s |

One thing cannot be told. If a kernel drops symbols while its host sends over 1,500 bytes a second, those bytes may be taken for the dropped symbols.
The load is then understated by at most the air that the drops would have taken. The traffic is still seen, unless its frames are just as long as a symbol.
