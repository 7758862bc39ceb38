# The header, the control slots, the margin and the start

Along a lone relay, 45 MB takes 126 rounds of 6.35 s. Of those 800 s, the symbols that arrive or are lost take 735 s, the margin 38 s and the control slots 27 s.
We looked for time in each, and changed none.

## The symbol's header

Each byte of a symbol's frame costs the main job 0.5 s. A plain symbol has 32 bytes besides its data.

| Bytes | What they are | Could they go? |
|--:|---|---|
| 16 | The cipher's tag | Not without making forgery easier. |
| 7 | The key's name, the sender and the sequence, which are also the nonce | The sequence could, but equal symbols would then be equal on the air. |
| 9 | The kind, the stream, the chunk and the symbol's number | Packing them would save two. |

Packing would gain 1 s, and losing all nine bytes would gain under 5 s. That does not pay for a new format in the node, the lab, the fuzz targets and the outside check.

## The control slots and the margin

These are means over 80 fleets in [the model of beacons](114-searching-for-better-bids.md), each good to about 3 s.

| Change | Seconds |
|---|--:|
| None | 822 |
| Ten steps for twelve | 825 |
| Later steps a fifth shorter, with old withdrawals left out of beacons | 823 |
| A margin of 43 frames for 48 | 824 |

The search over all constants also left the slots and the margin near where they were. The later steps are under half full at most places, but full at the busiest twentieth,
and a round that is lost there costs more than the shorter slots save. In the faultless model, losing 2% of the turns costs 29 s.

On fading air, 140 frames of margin took 963 s, 60 took 976 s and 220 took 995 s. Longer top-ups, and filling the rest of a short turn, each cost about 10 s.

## The start

The first round begins about 10 s after `publish`, and 6 s of that is the first chunk's own airtime. A crowd at the second hop costs up to three rounds more. Until it joins the schedule its hellos
and its requests for the manifest keep to no slot, and they drown shore's first symbols at the very relays that feed it. In the model, damage of that size costs about 10 s on the mean of all fleets.
Announcing the schedule before the probe, on the radio's nominal rate, should remove it. We did not try that.
