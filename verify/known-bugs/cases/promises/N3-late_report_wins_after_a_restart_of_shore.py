#!/usr/bin/env python3
"""After a restart of shore, a late report from a boat's earlier start replaces its newer one.

The boat runs 2, restarts, and is rolled back. A listener holds its frames, as a relay that is cut off would, and hands
them to a shore that has restarted: the newer ones first. Neither report names a list of this shore's, so the start that
it hears of last is taken for the later. Exits 1 while that shows."""

import contextlib
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "boats"))
from h import Fleet, St, say, until

fleet = Fleet("late", 1, kind="channel", loss=0, adj=lambda a, b: b.name != "listener" or a.role == "boat").start()
shore, boat = fleet.shore, fleet.boats[0]
listener = socket.socket(type=socket.SOCK_DGRAM)
listener.bind(("127.0.0.1", fleet.cport(St(fleet, "listener", fleet.d, "boat"))))
listener.setblocking(False)


def shown():
    report = shore.status()["fleet"]["boats"][0]["report"]
    return report and report["state"]["running"]


def frames_until_shown(version):
    frames = []

    def has_come():
        is_shown = shown() == version
        time.sleep(0.1)
        with contextlib.suppress(BlockingIOError):
            while True:
                frames.append(listener.recv(2000))
        return is_shown

    assert until(has_come, 90)
    return frames


def hand_over(frames):
    for frame in frames:
        listener.sendto(frame, ("127.0.0.1", fleet.cport(shore)))
        time.sleep(0.01)
    time.sleep(2)


fleet.release(2)
older = frames_until_shown(2)
boat.kill()
boat.start()
shore.run("rollback", 2)
newer = frames_until_shown(1)
for station in (boat, shore):
    station.kill()
shore.start()
hand_over(newer)
assert shown() == 1
hand_over(older)
say(f"the boat runs {boat.loaded}; shore had shown 1, and now shows {shown()}")
sys.exit(shown() != 1)
