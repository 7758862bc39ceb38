# Positions did not help the election

[A later design](66-what-the-election-got-wrong.md#how-far-a-radio-defers) does gain from them, where carrier sense is wide.

**The problem.** Real senders drown listeners that cannot hear them, and radios defer to senders that they cannot decode. A central scheduler that knows only who hears whom takes 1,002 s on the physical
archipelago, and one that knows every power takes 868. Survey boats know where they are, so we tried to win some of that.

## Three designs

1. **No positions.** A sender that is slowed avoids that interferer, and any other that shares as many of its neighbours. Drowning from out of range is put right afterwards, by top-ups and XOR.
2. **Distance for interferers.** The same, but nearness is measured in metres. Claims carry a position.
3. **Gain against harm.** Besides that, each boat keeps a table of how often a listener received, by its distances from its sender and from the next nearest sender. Every round gives it a sample for each neighbour, with no
   message of its own and no model of the radio. A claim's gain is multiplied by each listener's chance, and the same loss is counted again as harm to the other sender's listeners.

All three were built, and are in the history. These are times over the disc's yardstick, as the geometric mean of four fleets of 250 to 350 boats with 20 MB, on one seed. The default radio is eight fleets.

| | 1 | 2 | 3 |
|---|---|---|---|
| Default radio | 1.175 | | 1.170 |
| Physical, with shadowing | 1.557 | 1.516 | 1.517 |
| Sense 1.5 | 1.563 | 1.599 | |

The table gained nothing over plain distance, and distance gained 2.6% on one radio and lost 2.3% on another. Both are within the noise of so few runs. An earlier trial of two seeds was as mixed: from 5% quicker to 2% slower.
Positions made a beacon up to 56 bytes longer, in slots that were already full. **We kept the first.** A strategy can still read its position, and the map uses it.

## Where the time goes instead

On the archipelago's 350 boats, the physical radio took 123 rounds and sense 1.5 took 119, where the disc took 96. The rounds were no longer, and there were hardly more wins: 1,657 and 1,553, against 1,506. So the loss is in senders that
cannot be packed as tightly, and in knowing that only for claims two hops off. Shore sent in one round of three on the disc, and in bursts with long waits on the others.

On the default radio a strait needs three rounds a chunk, or 732 s. The margin for loss adds 36 s, the control slots 28, and filling nine hops 44. Each lost round at a strait costs three. We found no way to cut those to 790.

**Wrong guess.** That knowing the true conflicts is most of the battle. The central scheduler also looks over the whole fleet at once, and a greedy choice from two hops does not.
