"""How busy each station's radio would have been, had the datagrams taken time."""

import bisect
import collections
import itertools
import time
from array import array

# Of IP and UDP, in bytes, and of the radio, in seconds.
HEADERS, PREAMBLE = 28, 100e-6
# A cap holds for "any ten seconds".
WINDOW = 10


class Air:
    """On a channel a sender waits for the frames that it hears, and frames that overlap at a listener count once.
    On links each way has the whole rate, and nothing overlaps."""

    def __init__(self, radio, mbps):
        self.radio, self.rate = radio, mbps * 1e6
        # For each station and way: when it is next free, and each frame's start and end in turn.
        self.free_at = collections.defaultdict(float)
        self.frames = collections.defaultdict(lambda: array("d"))

    def send(self, sender, addressed, listeners, datagram):
        """Returns the sender's airtime. On links it pays for all whom it addresses, listeners or not."""
        now, length = time.monotonic(), PREAMBLE + (len(datagram) + HEADERS) * 8 / self.rate
        if self.radio == "channel":
            start = max(now, self.free_at[sender, "both"])
            for name in (sender, *listeners):
                self.take((name, "both"), start, length)
            return length
        for way in [(sender, "out")] * len(addressed) + [(name, "in") for name in listeners]:
            self.take(way, max(now, self.free_at[way]), length)
        return length * len(addressed)

    def take(self, way, start, length):
        self.frames[way].extend((start, start + length))
        self.free_at[way] = max(start + length, self.free_at[way])

    def busiest(self, name):
        ways = [times[:] for (station, _), times in list(self.frames.items()) if station == name]
        return (
            max(fullest_window(union(zip(times[::2], times[1::2], strict=False))) for times in ways) / WINDOW
        )


def union(spans):
    merged = []
    for start, end in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def fullest_window(spans):
    """The busy seconds in it. It begins where some span does, or could slide to such a place and lose nothing."""
    starts = [start for start, _ in spans]
    before = [0, *itertools.accumulate(end - start for start, end in spans)]
    fullest = 0
    for first, start in enumerate(starts):
        after = bisect.bisect(starts, start + WINDOW)
        overhang = max(0, spans[after - 1][1] - start - WINDOW)
        fullest = max(fullest, before[after] - before[first] - overhang)
    return fullest
