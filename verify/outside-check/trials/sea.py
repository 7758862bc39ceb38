"""A small fleet for one trial, and the words that trials are written in."""

import json
from collections.abc import Callable
from pathlib import Path
from time import sleep
from time import time as now
from typing import Any

from clients import Clients
from faults import Faults
from fleet import Fleet
from shim import shimmed
from station import Station

TRIALS: dict[str, tuple[Callable, tuple[int, ...], int]] = {}


class Broken(Exception):
    """A promise."""


def trial(*promises: Any, boats: Any = 3) -> Callable:
    """A trial is given a `Sea` whose daemons run version 1. The numbers are those of the list of promises."""

    def register(function: Callable) -> Callable:
        TRIALS[function.__name__] = (function, promises, boats)
        return function

    return register


def expect(holds: object, what: str) -> None:
    if not holds:
        raise Broken(what)


def within(seconds: float, what: str, holds: Callable) -> None:
    end = now() + seconds
    while not holds():
        expect(now() < end, f"not within {seconds} s: {what}")
        sleep(0.25)


def throughout(seconds: float, what: str, holds: Callable) -> None:
    end = now() + seconds
    while now() < end:
        expect(holds(), f"not for {seconds} s: {what}")
        sleep(0.5)


def calls(boat: Station, hook: str) -> list[float]:
    """When the hook was called."""
    lines = map(str.split, boat.read("calls").splitlines())
    return [float(t) for t, _, called, _, phase, *_ in lines if (called, phase) == (hook, "began")]


def remove(station: Station, name: str) -> None:
    Path(station.folder, name).unlink()


class Sea:
    def __init__(self, fleet: Fleet, older: Any) -> None:
        """`older` is an earlier build of the program, if there is one."""
        self.fleet, self.older, self.clients = fleet, older, Clients(fleet)
        self.faults = Faults(fleet, self.clients, lambda *_: None)
        self.shore, self.boats, self.run = fleet.shore, fleet.boats, self.clients.run
        for station in fleet.stations:
            self.faults.boot(station)
        within(60, "every boat has version 1", lambda: all(calls(boat, "activate") for boat in self.boats))
        # For a score to compare later ones with.
        sleep(15)

    def must(self, station: Station, *args: Any, code: int = 0, **options: Any) -> dict:
        answer = self.run(station, *args, **options)
        expect(
            answer["rc"] == code, f"{answer['args']} exited {answer['rc']}: {answer['out']} {answer['err']}"
        )
        return answer

    def publish(
        self, version: int, *options: Any, tag: str | None = None, key: Any = None, code: int = 0
    ) -> Any:
        model, key = self.fleet.model(tag or f"v{version}"), key or self.fleet.keys["release"]
        return self.must(
            self.shore, "publish", model, "--version", version, "--key", key, *options, code=code
        )

    def release(self, version: int, boats: Any = None, seconds: float = 120) -> None:
        self.publish(version)
        self.must(self.shore, "stage", version, "--percent", 100)
        self.await_version(version, seconds, boats)

    def await_version(self, version: int, seconds: float, boats: Any = None) -> None:
        def confirmed(boat: Station) -> bool:
            return boat.has() == f"v{version}" and self.status(boat)["running"] == version

        within(seconds, f"version {version} runs", lambda: all(map(confirmed, boats or self.boats)))

    def status(self, station: Station) -> Any:
        within(20, f"{station.name} answers", lambda: self.clients.status(station))
        return self.must(station, "status")["out"]

    def release_at_shore(self, version: int) -> dict:
        return next(it for it in self.status(self.shore)["releases"] if it["version"] == version)

    def is_live(self, version: int) -> bool:
        return not self.release_at_shore(version)["rolled_back"]

    def staged(self) -> list[Station]:
        names = [it["name"] for it in self.status(self.shore)["fleet"]["boats"] if it["staged"]]
        return [boat for boat in self.boats if boat.name in names]

    def was_told(self, kind: str) -> bool:
        return any(it["kind"] == "webhook" and it["body"]["kind"] == kind for it in list(self.fleet.events))

    def logged(self, station: Station, event: str, **fields: Any) -> bool:
        lines = (
            it["line"] for it in list(self.fleet.events) if it["kind"] == "log" and it["at"] == station.name
        )
        return any({"event": event, **fields}.items() <= line.items() for line in lines)

    def offline(self, *args: Any) -> dict:
        """A command that runs where the root key is."""
        return json.loads(self.fleet.offline(f"{' '.join(args)} --fleet fleet --json"))

    def restart(self, station: Station, *program: Any) -> None:
        station.program = list(program)
        self.faults.terminate(station)

    def shim(self, stations: list[Station]) -> None:
        program = shimmed(self.fleet)
        for station in stations:
            self.restart(station, *program)
