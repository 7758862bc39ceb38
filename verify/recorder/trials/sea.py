"""A small fleet for one trial, and the words that trials are written in."""

import json
from pathlib import Path
from time import sleep
from time import time as now

from clients import Clients
from disks import sh
from faults import Faults

TRIALS = {}


class Broken(Exception):
    """A promise."""


def trial(*promises, boats=3):
    """A trial is given a `Sea` whose daemons run version 1. The numbers are those of the list of promises."""

    def register(function):
        TRIALS[function.__name__] = (function, promises, boats)
        return function

    return register


def expect(holds, what):
    if not holds:
        raise Broken(what)


def within(seconds, what, holds):
    end = now() + seconds
    while not holds():
        expect(now() < end, f"not within {seconds} s: {what}")
        sleep(0.25)


def throughout(seconds, what, holds):
    end = now() + seconds
    while now() < end:
        expect(holds(), f"not for {seconds} s: {what}")
        sleep(0.5)


def has(boat):
    """The tag of the model that its detector has, or `none`."""
    return (boat.read("loads") or "none -").split()[-2]


def calls(boat, hook):
    """When the hook was called."""
    lines = map(str.split, boat.read("calls").splitlines())
    return [float(t) for t, _, called, _, phase in lines if (called, phase) == (hook, "began")]


def logged(station, event):
    return f'"event":"{event}"' in station.read("log")


def remove(station, name):
    Path(station.folder, name).unlink()


class Sea:
    def __init__(self, world, older):
        """`older` is an earlier build of the program, if there is one."""
        self.world, self.older, self.clients = world, older, Clients(world)
        self.faults = Faults(world, self.clients, lambda *_: None)
        self.shore, self.boats, self.run = world.shore, world.boats, self.clients.run
        for station in world.stations:
            self.faults.boot(station)
        within(60, "every boat has version 1", lambda: all(calls(boat, "activate") for boat in self.boats))
        # For a score to compare later ones with.
        sleep(15)

    def must(self, station, *args, code=0, **options):
        answer = self.run(station, *args, **options)
        expect(
            answer["rc"] == code, f"{answer['args']} exited {answer['rc']}: {answer['out']} {answer['err']}"
        )
        return answer

    def publish(self, version, *options, tag=None, key=None, code=0):
        model, key = self.world.model(tag or f"v{version}"), key or self.world.keys["release"]
        return self.must(
            self.shore, "publish", model, "--version", version, "--key", key, *options, code=code
        )

    def release(self, version, boats=None, seconds=120):
        self.publish(version)
        self.must(self.shore, "stage", version, "--percent", 100)
        self.await_version(version, seconds, boats)

    def await_version(self, version, seconds, boats=None):
        confirmed = lambda boat: has(boat) == f"v{version}" and self.status(boat)["running"] == version
        within(seconds, f"version {version} runs", lambda: all(map(confirmed, boats or self.boats)))

    def status(self, station):
        within(20, f"{station.name} answers", lambda: self.clients.status(station))
        return self.must(station, "status")["out"]

    def release_at_shore(self, version):
        return next(it for it in self.status(self.shore)["releases"] if it["version"] == version)

    def is_live(self, version):
        return not self.release_at_shore(version)["rolled_back"]

    def staged(self):
        names = [it["name"] for it in self.status(self.shore)["fleet"]["boats"] if it["staged"]]
        return [boat for boat in self.boats if boat.name in names]

    def was_told(self, kind):
        return any(it["kind"] == "webhook" and it["body"]["kind"] == kind for it in list(self.world.events))

    def offline(self, *args):
        """A command that runs where the root key is."""
        return json.loads(
            sh(f"cd {self.world.folder}; {self.world.binary} {' '.join(args)} --fleet fleet --json")
        )

    def restart(self, station, *program):
        station.program = list(program)
        self.faults.terminate(station)

    def shim(self, stations):
        library = f"{self.world.folder}/shim.so"
        sh(f"cc -shared -fPIC -o {library} {Path(__file__).with_name('shim.c')} -ldl")
        for station in stations:
            self.restart(station, "env", f"LD_PRELOAD={library}", self.world.binary)
