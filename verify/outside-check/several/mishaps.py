"""What goes wrong with shores, etcd members, signers and launchers. Each is mended as the manual says."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import cycle
from time import sleep
from time import time as now

from disks import make_image, sh
from station import Station
from troubles import Troubles

from .coast import Coast
from .operators import Operators
from .slots import forge_programs


class Mishaps(Troubles):
    def __init__(self, coast: Coast, operators: Operators) -> None:
        super().__init__(coast, operators.clients, lambda *_: None)
        self.coast, self.operators, self.machines = coast, operators, coast.machines
        self.cluster = list(coast.machines.values())

    def hurt_shores(self) -> None:
        """A run has time for only about ten of these faults, so each kind strikes before any is repeated."""
        kinds = list(self.coast.work.shore_faults)
        for kind in cycle(self.dice.sample(kinds, len(kinds))):
            self.nap(6, 16)
            if not self.coast.faulty:
                return
            getattr(self, kind)(self.dice.choice(self.coast.shores))

    def aim(self, shore: Station) -> None:
        """Waits until an order is under way at this shore, or has just been confirmed."""
        shore.confirmed.clear()
        end, verbs = now() + 6, self.dice.choice([{"publish"}, {"publish", "stage", "rollback"}, set()])
        while now() < end and (verbs or not shore.confirmed.is_set()):
            if any(verb in str(it.args) for it in list(shore.commands) for verb in verbs):
                break
            sleep(0.003)
        sleep(self.dice.choice([0, 0.01, 0.03, 0.1]))

    def outage(self) -> None:
        """Half of all outages outlast the 30 s in which the other shores must take orders again."""
        self.nap(*self.dice.choice([(1, 15), (32, 38)]))

    def tempt_a_rollback(self, shore: Station) -> None:
        self.nap(0, 10)
        self.operators.roll_back(self.dice.choice(self.coast.tracks), at=shore)

    def kill_shore(self, shore: Station) -> None:
        self.aim(shore)
        self.kill(shore, self.outage, rest=0)

    def freeze(self, shore: Station) -> None:
        """Pauses the daemon, its member or both."""
        member = self.machines[shore].member
        assert member
        processes = self.dice.choice([[shore.process], [member], [shore.process, member]])
        self.aim(shore)
        with self.span("paused" if shore.process in processes else "member_paused", shore):
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            self.outage()
            for process in processes:
                process.send_signal(signal.SIGCONT)

    @contextmanager
    def failing_signer(self, shore: Station, modes: list[str]) -> Iterator[None]:
        with self.span("signer", shore, mode=(mode := self.dice.choice(modes))):
            shore.write("fault-signer", mode)
            yield
            os.remove(f"{shore.folder}/fault-signer")

    def fail_signer(self, shore: Station) -> None:
        with self.failing_signer(shore, ["fail", "killed", "hang", "wrong"]):
            self.tempt_a_rollback(shore)
            self.outage()

    def strike_daemon(self, boat: Station) -> None:
        """Kills or freezes the daemon alone. Its launcher must start another, which may take 10 s."""
        with self.span("daemon_down", boat), suppress(OSError):
            pids, end = boat.launched(), now() + 15
            for pid in pids:
                os.kill(pid, self.dice.choice([signal.SIGKILL, signal.SIGSTOP]))
            while now() < end and set(boat.launched()) <= set(pids):
                sleep(0.1)

    def strike_a_trial(self, boat: Station) -> None:
        """Waits until the launcher starts a daemon, and strikes at some step of what follows."""
        before, end = boat.read("launches"), now() + 20
        while self.coast.faulty and now() < end and boat.read("launches") == before:
            sleep(0.01)
        sleep(self.dice.choice([0, 0.1, 1, 3, 8]))
        self.one_of(boat, self.power_cut, self.power_cut, self.kill, self.strike_daemon, self.pause)

    def forge_slots(self, boat: Station) -> None:
        self.kill(boat, lambda: forge_programs(boat))

    def kill_member(self, shore: Station) -> None:
        self.aim(shore)
        with self.span("member_down", shore):
            self.machines[shore].kill_member()
            self.outage()
            self.machines[shore].start_member(self.cluster)

    def cut_backhaul(self, shore: Station) -> None:
        self.aim(shore)
        self.machines[shore].plug(False)
        with self.span("isolated", shore):
            self.tempt_a_rollback(shore)
            self.outage()
        self.machines[shore].plug(True)

    def lose_majority(self, shore: Station) -> None:
        lost = self.dice.sample(self.cluster, 2)
        self.aim(shore)
        for machine in lost:
            machine.kill_member()
        with self.span("no_majority", None):
            self.tempt_a_rollback(shore)
            self.outage()
        for machine in lost:
            machine.start_member(self.cluster)

    def lose_every_member(self, shore: Station) -> None:
        self.aim(shore)
        for machine in self.cluster:
            machine.wipe_member()
        with self.span("no_majority", None, wiped=True):
            self.tempt_a_rollback(shore)
        for machine in self.cluster:
            machine.start_member(self.cluster)

    @contextmanager
    def switched_off(self, shore: Station, how: str) -> Iterator[None]:
        self.aim(shore)
        with self.span("down", shore, how=how):
            self.fleet.signal(shore, signal.SIGKILL)
            self.machines[shore].kill_member()
            self.switch_off(shore)
            self.outage()
            yield
            for place in shore.places:
                place.mount()
            self.boot(shore)

    def black_out(self, shore: Station) -> None:
        with self.switched_off(shore, "power"):
            self.take_snapshot(shore)
            self.machines[shore].start_member(self.cluster)

    def put_shore_back(self, shore: Station) -> None:
        with self.switched_off(shore, "old"):
            images, _ = self.dice.choice(shore.snapshots)
            self.take_snapshot(shore)
            for place, image in images.items():
                place.replace(image)
            self.replace_member(shore)

    def destroy(self, shore: Station) -> None:
        with self.switched_off(shore, "destroyed"):
            new = f"{self.coast.folder}/new{next(self.coast.names)}"
            self.coast.offline(f"new-shore --fleet fleet --name {shore.name} --out {new}")
            self.coast.certify(shore, new)
            sh(f"rm -r {shore.folder}/identity && cp -a {new}/identity {shore.folder}")
            for place in shore.places:
                place.replace(make_image(place.name, f"{new}/{place.name}.img", f"{new}/{place.name}"))
            self.replace_member(shore)

    def replace_member(self, shore: Station) -> None:
        machine = self.machines[shore]
        helper = next(it for it in self.cluster if it is not machine)

        def etcdctl(words: str) -> str:
            """etcd refuses to change its members until they have been connected for five seconds."""
            for _ in range(30):
                if (done := helper.etcdctl(words)).returncode == 0:
                    return done.stdout
                sleep(1)
            raise RuntimeError(done.stderr)

        machine.wipe_member()
        line = next(it for it in etcdctl("member list").splitlines() if machine.peer_url in it)
        etcdctl(f"member remove {line.split(',')[0]}")
        etcdctl(f"member add {shore.name} --peer-urls {machine.peer_url}")
        machine.start_member(self.cluster, "existing")
