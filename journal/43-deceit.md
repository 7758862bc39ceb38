# What a captured boat's words achieve

**The problem.** [Last time](41-noise.md), fifty captured boats made Kestrel's fleet 2.8 times as slow, and their noise alone 1.85 times.
The rest was what their frames *said*. This is about boats that lie in their own names. Figures are for the archipelago's
worst branch (234 boats, 12 captured, 20 MB), as geometric means over seeds 1 to 8, each with its own draw of attackers. All were used for tuning.
One such mean is good to about 3%. Most comparisons had an oracle take the meaning out of forged names, or of
wrong symbols too, so compare figures only in pairs.

With one tactic at a time given its meaning back, each cost 1 to 18%, and together they cost far more than their sum. So sweeps
said little. We traced rounds, and counted what honest boats sent.

## An election finds the most deceived

Each boat judges its neighbours for itself, and most judged rightly. But the round goes to whoever thinks it can do most good,
and one echo is enough to spread a claim. In a crowd of a hundred, a verdict that is right 98 times is no defence.

| Seen in a trace | Why | Change |
|---|---|---|
| One greedy boat had an island's rounds for 150 s | Only what we had gained since meeting it counted against it, and one foretold gain wiped the slate. Some boat had always just met it | What we gained before meeting it counts too. A gain makes up for three chunks, not for all |
| Liars that had lost their say were believed again after four minutes, in some 20 rounds of 140 | Blame was forgotten, each neighbour at its own time. And once honest boats filled a liar's rounds, nobody blamed it | Only sending restores a say. A round that another filled counts for 0.4 |
| Four liars took two or three rounds each to find out, one after another | The strongest hides the rest | A boat that is met five chunks ahead of us has no say until it is heard sending, or the air has been idle for seven rounds |

The last is worth 4% (780 s against 811). On an island of 30, four liars cost 23% before, and nothing now.
It cannot be a plain refusal: to a stale island every holder is far ahead, and two hidden ones would collide for ever.

## Honest boats made half as much noise again

In one run the captured boats could send 134,000 frames, and drew about 65,000 from honest ones.

| Provoked | Change |
|---|---|
| 5,600 inventories and 3,000 pieces of records, in the middle of bursts | They wait for a pause, unless a record has just come or the piece is a rollback |
| 4,600 wants for a forger's records in the first 10 s, while shore was timing the radio | A crowd shares its free wants |
| A whole chunk for each greedy boat every 90 s, from three or four boats | Once in 15 minutes, during a beat |

Shore's sounding could fail, and the beat then began after 80 or 400 s. Its pings also waited behind its own symbols, and one
latency that came out 2.4 ms too long set off 4,700 leaps of the clock. Pings now go on until the trips stop getting quicker.

## A test that failed, and five faults behind it

A sender took copies of its own symbols for the kernel's echo, and made no room for them. Fixing that cut false alarms of a rival
sender to about a third, and changed no time. But it moved a fault test, of three boats and a polluter, from 114 s to 339, against a limit of 120.
Other seeds showed that the tail had always been there: 5 releases of 48 took over 90 s, where 40 is usual.

- **Vouchers kept time.** Every sender vouched at the same slots, so a hidden polluter's vouchers drowned every one of shore's, with 3% of the air.
  The gaps are now random.
- **So do turns.** A top-up of four symbols met the polluter's first frames for 190 s. A turn now lasts at least 40 slots.
- **The only honest provider was taken for the stranger**, twice, since the polluter had sent more of the chunk. Suspects now go by
  whether they have outrun what a polluter can send.
- **A boat that once said it lacked nothing** could never be seen to gain, and so seemed greedy. A conductor says that as it begins.

Of 144 releases, one now takes over 90 s. Random gaps then broke another test, and that was a fifth fault: on `links`, an upload
that began again was not vouched for again, so one lost voucher cost a quarter of an hour.

## What failed

| Tried | Result |
|---|---|
| Followings with their own count of hops, which no single word can lower | 886 s against 834. Forged names still brought hops down |
| Believing new needs, and lessons on overlap, only when said twice | Not told apart from noise, and no help against a liar in its own name |
| Calling a boat slow after four chunks, not six | 766 against 780, and 878 against 886 |
| Counting symbols that were vouched for late in a burst's delivery | 797 against 797 |
| A voucher every 24 symbols | 809 against 797 |
| Making room for all talk in a silence but ballots | 868 against 878 |
| An oracle that drops what polluters send in their own names | 824 against 797, so we left that alone |

**Wrong guesses.** That altered ballots did most of the harm: with every forged name unmasked by an oracle, four seeds went only from 995 s to 857.
That a sounding beside three garbling boats failed for altered pongs. It fails, one time in four, because no timing gets back, and still does.

## Where it stands

| The branch, 20 MB | Mean | Seeds |
|---|---|---|
| Every tactic, before | 1,021 | 803 to 1,274 |
| After the first two parts above, and other work that came in meanwhile | 863 | 758 to 1,097 |
| After the five faults | 865 | 784 to 1,002 |
| After one more change, which cut bans of honest boats from 227 to 139: of two strangers, the one that sent more is suspected | 891 | 784 to 1,071 |
| Every hostile frame made meaningless | 683 | 633 to 800 |
| Peace: 18 seeds before, and 18 partway through the faults | 392, 386 | 375 to 421, and 371 to 412 |

So what is said costs about 1.3 times, where it cost 1.5. The second, third and fourth rows cannot be told apart. With oracles for both forged
names and wrong symbols it took 718, so little is left to lies in a boat's own name, and the rest is spread thinly.

**What is left.** A greedy boat is still sent rounds that nobody else wants, and now and then one jams a relay. A liar that takes care still gets its rounds. It can claim to be just one chunk ahead, and win back its say with
a burst of 21 symbols. A greedy boat that fakes a gain for every three chunks keeps its priority. No tactic of the lab's does either.
