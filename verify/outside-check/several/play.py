"""One run: a quiet start, orders under faults, and then a calm with a sick release and a good one."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from time import sleep
from time import time as now

import gauges

from .coast import PROBE, Coast
from .mishaps import Mishaps
from .operators import PLAN, Operators, TrackClients
from .tokens import TokenClients


def play(coast: Coast) -> None:
    Run(coast).play()


class Run:
    def __init__(self, coast: Coast) -> None:
        self.coast, self.work = coast, coast.work
        self.clients = TokenClients(coast) if self.work.has_api else TrackClients(coast)
        self.operators = Operators(coast, self.clients)
        self.faults = Mishaps(coast, self.operators)

    def play(self) -> None:
        for part in (
            self.begin,
            self.revert_together,
            self.storm,
            self.recall_alone,
            self.recall_unsigned,
            self.finish,
        ):
            if not self.coast.failure:
                part()

    def wait(self, holds: Callable) -> None:
        """Gives up in silence, since the checks judge the record."""
        end = now() + self.work.catch_up_s
        while now() < end and not holds():
            sleep(1)

    def begin(self) -> None:
        coast = self.coast
        for station in coast.everyone:
            self.faults.boot(station)
        coast.thread(coast.restart_what_ends)
        coast.thread(gauges.watch_the_machine, coast)
        for name in ["amendments", *(f"{it}.track" for it in [PROBE, *coast.tracks[1:]])]:
            file = f"{coast.folder}/fleet/{name}"
            self.wait(lambda it=file: self.clients.run(coast.shore, "import", it)["rc"] == 0)
        if isinstance(self.clients, TokenClients):
            self.clients.begin()
        version = self.operators.publish(PROBE)
        self.wait(lambda: self.operators.order(PROBE, "rollout", version, "--gate")["rc"] == 0)
        # Each shore gets an old copy of its disk to come back with.
        for shore in coast.machines:
            self.faults.kill(shore, partial(self.faults.exchange, shore, []), rest=0)
        for stations, every in [*(([it], 1) for it in coast.shores), (coast.boats, 0.3)]:
            coast.thread(self.watch, stations, every)
        sleep(15)

    def watch(self, stations: list, every: float) -> None:
        while not self.coast.over:
            self.clients.status(self.coast.dice.choice(stations))
            sleep(every)

    def revert_together(self) -> None:
        """Under faults, few boats run the newest version of every track at the moment of its rollback. Here
        all do, their detectors are slow, and the faults begin in the middle of the reverts."""
        coast, operators = self.coast, self.operators
        for track in coast.tracks:
            operators.insist(track, "stage", operators.publish(track), "--percent", 100)
        logs = [(boat, f"{it}/loads") for boat in coast.boats for it in [".", *self.work.more_tracks]]
        self.wait(lambda: not any(" v1" in boat.read(log).rpartition("\n")[2] for boat, log in logs))
        sleep(2)
        with ExitStack() as slow:
            for boat in coast.boats:
                slow.enter_context(self.faults.misbehaving(boat, "activate", "slow"))
            operators.roll_back_at_once()
            sleep(1)

    def storm(self) -> None:
        coast, work, faults, operators = self.coast, self.work, self.faults, self.operators
        tasks: list[tuple] = [(operators.release_again_and_again, track) for track in coast.tracks]
        tasks += [(operators.probe, shore) for shore in coast.machines]
        tasks += [(getattr(operators, name),) for name in work.duties]
        tasks += [(getattr(faults, name),) for name in work.troubles]
        tasks += (
            [(faults.hurt, coast.boats, work.boat_faults, (0, 4))] * work.at_once * bool(work.boat_faults)
        )
        tasks += [(faults.hurt_shores,)] * bool(work.shore_faults)
        threads = [coast.thread(*task) for task in tasks]
        end = now() + work.seconds
        while now() < end and not coast.failure:
            sleep(0.5)
        coast.faulty = False
        for thread in threads:
            thread.join()
        coast.note("calm")
        sleep(30)

    def shown(self, track: str, version: int, key: str) -> list[bool]:
        """Whether each shore says this of the release."""
        answers = [self.clients.status(shore) for shore in self.coast.shores]
        lists: list[list] = [it["releases"].get(track, []) if it else [] for it in answers]
        return [any(it["version"] == version and it[key] for it in releases) for releases in lists]

    def recall_alone(self) -> None:
        """Every shore loses the backhaul as soon as a sick release is staged."""
        track = self.coast.tracks[-1]
        version = self.operators.publish(track, is_sick=True)
        self.operators.insist(track, "rollout", version, *PLAN)
        self.wait(lambda: any(self.shown(track, version, "staged_percent")))
        with ExitStack() as cuts:
            for shore, machine in self.coast.machines.items():
                machine.plug(False)
                cuts.callback(machine.plug, True)
                cuts.enter_context(self.coast.span("isolated", shore))
            self.wait(lambda: all(self.shown(track, version, "rolled_back")))
            self.coast.note("left_alone", track=track, version=version)

    def recall_unsigned(self) -> None:
        """Every shore's signer fails as soon as a sick release is staged."""
        if not self.work.has_api:
            return
        version = self.operators.publish("default", is_sick=True)
        self.operators.insist("default", "rollout", version, *PLAN)
        self.wait(lambda: any(self.shown("default", version, "staged_percent")))
        with ExitStack() as failures:
            since = now()
            for shore in self.coast.shores:
                failures.enter_context(self.faults.failing_signer(shore, ["fail", "killed", "wrong"]))
            sleep(60)
            self.coast.note("unsigned", version=version, since=since)
        self.wait(lambda: all(self.shown("default", version, "rolled_back")))

    def finish(self) -> None:
        coast, seconds = self.coast, self.work.catch_up_s
        versions = {track: self.operators.publish(track) for track in coast.tracks}
        for track, version in versions.items():
            self.operators.insist(track, "rollout", version, *PLAN)
        for track, version in versions.items():
            words = ["rollout", version, "wait", "--timeout", f"{seconds}s"]
            self.operators.order(track, *words, limit=seconds + 30, is_last=True)
        if "fetch_logs" in self.work.duties:
            self.clients.run(coast.shore, "logs", *self.operators.some_boats(), limit=150, is_last=True)
        sleep(30)
        certificates = {"shore": "identity/etcd", "gateway": f"{coast.gateway.folder}/identity/backhaul"}
        for machine in self.faults.cluster[:1]:
            for holder in ("shore", "gateway", "nobody"):
                code = machine.etcdctl("member list", certificates.get(holder)).returncode
                coast.note("etcd", holder=holder, rc=code)
        for shore in coast.shores:
            self.clients.run(shore, "status", is_last=True, volumes=self.clients.read_volumes(shore))
