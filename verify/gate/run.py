#!/usr/bin/env python3
"""Shows that daemons yield to MAVLink and not to ARP or NTP, and that the gate fails open. Needs root."""

import argparse
import itertools
import os
import random
import signal
import socket
import tempfile
import time
from pathlib import Path

from heartbeats import HELD_S, Departures, Heartbeats
from hosts import Host, Station, check, isolate, shell, wait_until

PERIOD_S = 0.25
# A station takes half a minute to call traffic steady.
QUIET_S = 45
NTP_BURST = 8
# For this long after its start, a station yields to a few seconds of any traffic.
YOUNG_S = 60


class Trial:
    """Shore, the boat auk, and an autopilot whose traffic auk forwards."""

    def __init__(self, program: Path) -> None:
        Path("model").write_text("factory")
        shell(f"{program} new-fleet fleet --model model; {program} enrol --fleet fleet --out . auk")
        shell(f"{program} new-shore --fleet fleet --out shore")
        self.shore, self.auk = Station("shore", 1, program), Station("auk", 2, program)
        self.autopilot = Host("autopilot")
        self.auk.shell("ip link add deck up type veth peer name deck netns autopilot")
        self.auk.shell("ip address add 198.51.100.1/24 dev deck; echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.autopilot.shell("ip address add 198.51.100.2/24 dev deck; ip link set deck up")
        self.autopilot.shell("ip route add default via 198.51.100.1")
        self.shore.shell(f"ip route add 198.51.100.0/24 via {self.auk.address}")
        self.stations = [self.shore, self.auk]
        self.streams: list[Heartbeats] = []
        self.departures = Departures(self.auk)
        self.version = 1
        for station in self.stations:
            station.start("daemon")

    def keep_delivering(self) -> None:
        newest = max(self.auk.status()["releases"], key=lambda release: release["version"])
        if newest["version"] == self.version and newest["delta_bytes"] - newest["held_bytes"] < 15e6:
            self.version += 1
            Path("model").write_bytes(random.randbytes(45_000_000))
            done = self.shore.run(
                f"publish ../model --version {self.version} --key ../fleet/release.key --yes"
            )
            check(done.returncode == 0, f"publishing: {done.stderr}")

    def arp_and_ntp_are_no_reason_to_yield(self) -> None:
        time.sleep(YOUNG_S)
        wait_until("nobody yields", lambda: all(it.yielding()["share"] == 1 for it in self.stations))
        self.keep_delivering()
        client, server = self.auk.udp_socket(), self.shore.udp_socket()
        server.bind((self.shore.address, 123))
        # Shore is sending symbols meanwhile, and auk is receiving them.
        seekers = [client, self.shore.udp_socket()]
        began, asked = time.monotonic(), 0
        while (elapsed := time.monotonic() - began) < QUIET_S or self.auk.status()["traffic"][
            "received"
        ] < 3000:
            check(elapsed < 4 * QUIET_S, "the delivery gets under way")
            for seeker, absent in itertools.product(seekers, range(100, 105)):
                seeker.sendto(b"anyone?", (f"192.0.2.{absent}", 9))
            if asked < NTP_BURST and elapsed >= 2 * asked:
                asked += 1
                client.sendto(b"\x23".ljust(48, b"\0"), (self.shore.address, 123))
                server.sendto(b"\x24".ljust(48, b"\0"), server.recvfrom(48)[1])
            for station in self.stations:
                check(
                    station.yielding()["share"] == 1,
                    f"{station.name} yields to nothing: {station.yielding()}",
                )
            time.sleep(0.5)
        print("ok: nobody yields to ARP, NTP or Driftnet's own frames")

    def start_heartbeats(self, first_port: int) -> None:
        senders = enumerate([self.auk, self.autopilot], first_port)
        self.streams = [Heartbeats(host, self.shore, (self.shore.address, port)) for port, host in senders]

    def heartbeats_are(self) -> None:
        self.start_heartbeats(14550)
        wait_until("shore yields on auk's word", lambda: self.shore.yielding()["witness"] == 1)
        check("on the word of auk" in self.shore.run("status").stdout, "shore's status names auk")
        check(
            not self.shore.yielding()["long_spells"] and self.auk.gate() == "absent", "there is no gate yet"
        )
        print(
            f"ok: shore yields to auk's heartbeats, and keeps {self.shore.yielding()['share']:.0%} of the air"
        )

    def await_holding(self) -> None:
        self.keep_delivering()
        wait_until("auk's gate works", lambda: self.auk.gate() == "works")
        began = time.time()
        wait_until("heartbeats are held", lambda: all(it.is_being_held(began) for it in self.streams))

    def gates_hold_only_other_traffic(self) -> None:
        for station in self.stations:
            station.start("gate")
        wait_until("shore's spells are long", lambda: self.shore.yielding()["long_spells"])
        self.await_holding()
        check(all(self.auk.packets_by_lane().values()), "each of auk's lanes carries a stream")
        # With the lower MTU, each symbol is two fragments.
        for mtu in [1400, 1500]:
            self.shore.shell(f"ip link set shore mtu {mtu}")
            self.shore_sends_on()
        check(sum(self.shore.packets_by_lane().values()) < 20, "none of shore's frames go through a lane")
        print(f"ok: gates hold heartbeats, and shore keeps {self.shore.yielding()['share']:.0%} of the air")

    def shore_sends_on(self) -> None:
        sent = self.shore.status()["traffic"]["sent"]
        wait_until("shore sends on", lambda: self.shore.status()["traffic"]["sent"] > sent + 500)

    def fragments_are_held_together(self) -> None:
        self.await_holding()
        out, into = self.auk.udp_socket(), self.shore.udp_socket()
        into.bind((self.shore.address, 14553))
        ends = (socket.inet_aton(self.auk.address), socket.inet_aton(self.shore.address))
        with self.shore.tap() as tap:
            for _ in range(20):
                out.sendto(bytes(2900), (self.shore.address, 14553))
                offsets: list[int] = []
                while len(offsets) < 2:
                    header = tap.recv(20)
                    flags_and_offset = int.from_bytes(header[6:8], "big")
                    if (header[12:16], header[16:20]) == ends and flags_and_offset & 0x3FFF:
                        offsets.append(flags_and_offset & 0x1FFF)
                check(offsets[0] == 0, "a later fragment does not go before the first")
                # Otherwise the next would be sent in the same rest.
                time.sleep(random.uniform(0, PERIOD_S))
        print("ok: the fragments of a datagram are held together")

    def urgent_traffic_goes_twice(self) -> None:
        self.await_holding()
        urgent = Heartbeats(self.auk, self.shore, (self.shore.address, 14552), is_urgent=True)
        wait_until("urgent copies are held", lambda: sum(delay > HELD_S for delay in urgent.delays()) >= 20)
        urgent.stop()
        firsts = dict(reversed(urgent.journeys()))
        late = sum(arrived - sent > HELD_S for sent, arrived in firsts.items())
        check(late <= len(firsts) / 10, f"urgent heartbeats go at once, but {late} did not")
        check(len(urgent.arrivals) <= 2 * len(urgent.sent), "none is sent over twice")
        print("ok: an urgent heartbeat goes at once, and again in the rest")

    def fails_open(self, part: str, fault: signal.Signals) -> bool:
        """Returns whether the fault struck while a heartbeat was in the gate."""
        self.await_holding()
        wait_until("a heartbeat is in the gate", self.streams[0].has_one_in_the_gate, every_s=0.001)
        process = self.auk.processes[part]
        process.send_signal(fault)
        struck = time.time()
        wait_until("heartbeats flow freely", lambda: all(it.flows_freely(struck) for it in self.streams))
        if part == "gate":
            wait_until("the daemon knows", lambda: self.auk.gate() == "broken")
            wait_until("shore's spells are short", lambda: not self.shore.yielding()["long_spells"])
        if fault == signal.SIGSTOP:
            process.send_signal(signal.SIGCONT)
        else:
            process.wait()
            self.auk.start(part)
        caught = [
            arrived for it in self.streams for sent, arrived in it.journeys() if sent < struck < arrived
        ]
        if caught:
            after_ms = 1000 * (max(caught) - struck)
            print(f"ok: the {part} got {fault.name}; {len(caught)} in the gate left within {after_ms:.0f} ms")
        return bool(caught)

    def a_gate_without_its_rules_says_so(self) -> None:
        self.await_holding()
        self.auk.shell("nft flush ruleset")
        wait_until("the gate gives up", lambda: self.auk.processes["gate"].poll() == 1)
        wait_until("the daemon knows", lambda: self.auk.gate() == "broken")
        check("PROBLEM  gate" in self.auk.run("doctor --no-radio").stdout, "doctor says so")
        print("ok: a gate whose rules were flushed gives up, and doctor says so")

    def a_stopped_gate_leaves_nothing(self) -> None:
        self.await_holding()
        wait_until("a heartbeat is in the gate", self.streams[0].has_one_in_the_gate, every_s=0.001)
        self.auk.processes["gate"].terminate()
        wait_until("the gate ends", lambda: self.auk.processes["gate"].poll() == 0)
        check(not self.auk.packets_by_lane() and not self.auk.shell("nft list ruleset"), "nothing is left")
        wait_until("the daemon knows", lambda: self.auk.gate() == "absent")
        self.auk.start("gate")
        print("ok: a gate that is stopped leaves nothing behind")

    def nothing_overtakes_in_a_late_lane(self) -> None:
        """A busy kernel drains the lanes late. Here they are slowed on purpose, as the gate dies."""
        self.start_heartbeats(14560)
        self.auk.start("gate")
        self.await_holding()
        for device in self.auk.lanes():
            self.auk.shell(
                f"tc class change dev {device} classid 1:1 htb rate 8mbit burst 4000 quantum 65000"
            )
        wait_until("a heartbeat is in the gate", self.streams[0].has_one_in_the_gate, every_s=0.001)
        self.auk.processes["gate"].kill()
        struck = time.time()
        wait_until("heartbeats flow freely", lambda: all(it.flows_freely(struck) for it in self.streams))
        wait_until("the lanes are empty", self.auk.lanes_are_empty)
        self.heartbeats_left_in_order()

    def heartbeats_left_in_order(self) -> None:
        arrived = {stream: len(stream.arrivals) for stream in self.streams}
        wait_until(
            "the tap has them all",
            lambda: all(len(self.departures.numbers(it)) >= arrived[it] for it in arrived),
        )
        for stream in self.streams:
            pairs = itertools.pairwise(self.departures.numbers(stream))
            overtaken = [late for early, late in pairs if late < early]
            check(not overtaken, f"no heartbeat is overtaken, but {overtaken} were")
        print("ok: no heartbeat has overtaken another")

    def every_heartbeat_came(self, limit_s: float) -> None:
        for stream in self.streams:
            stream.stop()
        wait_until("all have come", lambda: all(len(it.arrivals) >= len(it.sent) for it in self.streams))
        for stream in self.streams:
            numbers, longest = [number for number, _ in stream.arrivals], max(stream.delays())
            check(sorted(numbers) == list(range(len(stream.sent))), "each came once")
            check(longest <= limit_s, f"a heartbeat took {longest:.3f} s")
            print(f"ok: all {len(numbers)} heartbeats came once, within {1000 * longest:.0f} ms")


def play(program: Path, slack_s: float) -> None:
    trial = Trial(program)
    trial.arp_and_ntp_are_no_reason_to_yield()
    trial.heartbeats_are()
    trial.gates_hold_only_other_traffic()
    trial.fragments_are_held_together()
    trial.urgent_traffic_goes_twice()
    for part in ["gate", "daemon"]:
        for fault in [signal.SIGSTOP, signal.SIGKILL]:
            check(any(trial.fails_open(part, fault) for _ in range(5)), "a fault meets a held heartbeat")
    trial.a_stopped_gate_leaves_nothing()
    trial.heartbeats_left_in_order()
    # With the rules gone, a new heartbeat can overtake those that are still held.
    trial.a_gate_without_its_rules_says_so()
    trial.every_heartbeat_came(PERIOD_S + slack_s)
    trial.nothing_overtakes_in_a_late_lane()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="driftnet, with driftnet-gate beside it")
    parser.add_argument(
        "--slack", type=float, default=0.0, help="seconds to allow for a busy machine's kernel"
    )
    options = parser.parse_args()
    isolate()
    program = options.program.resolve()
    # The folder is in memory, because a busy disk would only slow the run.
    os.chdir(tempfile.mkdtemp(dir="/run"))
    try:
        play(program, options.slack)
    except BaseException:
        print(shell("tail -n 15 ./*.log"))
        raise


if __name__ == "__main__":
    main()
