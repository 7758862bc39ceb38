# 901. The main job beside vessel control, on real daemons

## The question

Symbols now go in halves beside heavy traffic, and listeners time each symbol against its place in a spell. The simulator's hosts are punctual, and it only pretends to
decode. Do 1,000 real daemons deliver as quickly, and spare control as well? One machine cannot say: its senders [queue behind a thousand decoders](730-the-main-job-on-many-machines.md),
and a late sender is just what the listeners look for. By `scenarios/rig.md`, the smallest set-up is a hub and ten hosts of eight cores.
