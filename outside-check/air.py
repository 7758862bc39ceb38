"""How busy each station's radio would have been, had the datagrams taken time."""

import collections
import time

# Of IP and UDP, in bytes, and of the radio, in seconds.
HEADERS, PREAMBLE = 28, 100e-6
# A cap holds for "any ten seconds".
WINDOW = 10


class Air:
    """On a channel a sender waits for the frames that it hears, and frames that overlap at a listener count once.
    On links each way has the whole rate, and nothing overlaps."""

    def __init__(self, radio, mbps):
        self.radio, self.rate = radio, mbps * 1e6
        # For each station and way: when it is next free, and the time taken in each second.
        self.free_at = collections.defaultdict(float)
        self.busy = collections.defaultdict(collections.Counter)

    def send(self, sender, listeners, datagram):
        now, length = time.monotonic(), PREAMBLE + (len(datagram) + HEADERS) * 8 / self.rate
        if self.radio == "channel":
            start = max(now, self.free_at[sender, "both"])
            for name in (sender, *listeners):
                self.take((name, "both"), now, start, start + length)
        else:
            for way in (way for name in listeners for way in ((sender, "out"), (name, "in"))):
                start = max(now, self.free_at[way])
                self.take(way, now, start, start + length)

    def take(self, way, now, start, end):
        self.busy[way][int(now)] += max(0, end - max(start, self.free_at[way]))
        self.free_at[way] = max(end, self.free_at[way])

    def busiest(self, name):
        ways = [busy.copy() for (station, _), busy in list(self.busy.items()) if station == name]
        windows = (sum(busy[start + second] for second in range(WINDOW)) for busy in ways for start in busy)
        return max(windows) / WINDOW
