# Several radios for a station

On one channel a relay must hear, send and keep quiet in turn, so three copies take 735 s, and the main job was within 13% of
that. Only more spectrum gets past it. This entry is about the station's shape. [Entry 601](601-stripes.md) is about speed.

## What is kept for each radio

| For each radio | Once |
|---|---|
| Neighbours, egress and its account, the strategy, vouching | The table of chunks and the cache of symbols, whose limits grow with the radios |
| Hellos, inventories, fetches, and a rollback's burst | The ledgers, the pieces of half-fetched records, doubt, and waking |
| What a flood still owes, and the turns of checkpoints, roll calls and searches | Shore's list, the queue of reports, and the count of hops |
| Serial numbers, and requests for licences | The sequence of frames, the neighbours' keys, and wariness |

Trickle had to be kept for each radio. With one, a crowd on the first radio would silence the only boat that bridges to the
second. Serial numbers too: two radios reorder a boat's frames, and the later would have made the earlier look like a replay.

With one radio, seven simulated histories were the same byte for byte as before: `own/cove-rollback`, both `own/captured-*`,
`three-shores`, `two-tracks`, `bay-links` and `bay-rollback-under-load-channel`. That was checked before the stripes were added.

## Replays, and bridged radios

| Option | Why it was taken or left |
|---|---|
| Sign the radio's number in a proof, and no more | Most talk is unsigned, so a recorder with no key could still play one radio's elections on the other. |
| Put the number in the nonce, and not on the air | It stops that, but such a frame then looks like noise, and nobody could tell the owner that two radios are bridged. |
| **Put it in the header's spare bits, and in the proof** | Taken. The header is the nonce, so it cannot be changed without the key. The node drops and counts such a frame before it looks at the name, so a boat that hears itself suspects no clone. The first radio's bits are zero, and so its frames are unchanged. |

The proof is still needed, since a captured boat can seal a neighbour's signed plea for another radio.

## One count of hops

A station says the same count on every radio: the least by any. I expected that a slow radio of long range would then flatten the
counts that the first radio's election steers by, and tried making a change of radio count as six hops. Seconds for 45 MB to 150
boats, on convoys, survey and patrols of seed 1:

| Second radio | One count | Six hops to change |
|---|--:|--:|
| None | 849, 858, 844 | |
| 250 kbps, at three times the range | 854, 798, 867 | 851, 850, 829 |
| 11 Mbps, on a third of the boats | 506, 597, 704 | 515, 686, 557 |

The difference is within the noise, so the simpler rule stayed. Reports leave by the radio with the fewest hops, and stay with it
until a batch goes unanswered. Floods go on all radios, since their purpose is to get past whatever blocks one way.

## Left undone

- The lab's captured boats attack only the first radio. Replays across radios are tested on a single node.
- A report names only the neighbours of the radio that it leaves by.
- A delta is cut for the first radio. Where that is links, the chunks are too small for a schedule on a further channel.
- `sim --explain` and `--trace` mix the rounds of all radios.
- The simulator lets a boat hear on one radio while it sends on another. Real radios in one band may not.
