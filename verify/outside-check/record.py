"""The record of a run: everything that was asked, answered, logged, done to the fleet or seen on its disks."""

import hashlib
import json
import os
import threading
import time


class Record:
    """Each line has a time `t`, a `station` and a `what`. Lines are kept in memory and in a file."""

    def __init__(self, path):
        self.lines = []
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()

    def add(self, station, what, t=None, **fields):
        line = {"t": t or time.time(), "station": station, "what": what, **fields}
        with self.lock:
            self.lines.append(line)
            self.file.write(json.dumps(line) + "\n")
        return line


def flip(file, *places):
    """Flips a bit at each place, though the file is read-only."""
    mode = file.stat().st_mode
    file.chmod(0o600)
    with open(file, "r+b", buffering=0) as opened:
        for at in places:
            os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 1]), at)
    file.chmod(mode)


def digest(folder):
    """A hash of the names and bytes of a model's files. None if there is no model to read."""
    paths = sorted(os.path.join(at, name) for at, _, names in os.walk(folder) for name in names)
    hashed = hashlib.sha256()
    try:
        for path in paths:
            with open(path, "rb") as file:
                hashed.update(os.path.relpath(path, folder).encode() + b"\0" + file.read())
    except OSError:
        return None
    return hashed.hexdigest()[:16] if paths else None
