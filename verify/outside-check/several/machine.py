"""One shore's computer: a network namespace with a cable to the radio, one to the backhaul, and etcd."""

import shutil
import subprocess
from pathlib import Path

from disks import sh
from station import Station

# Both networks are bridges in the check's own namespace, which has no other interface but loopback.
NETWORKS = {"air": "198.51.100", "haul": "192.0.2"}
UNIT = Path(__file__).resolve().parents[3] / "packaging/systemd/driftnet-etcd.service"
ETCD = UNIT.read_text().replace("\\\n", " ").partition("ExecStart=")[2].splitlines()[0]


def lay_networks() -> None:
    for name, prefix in NETWORKS.items():
        sh(f"ip link add name {name} up type bridge && ip address add {prefix}.254/24 dev {name}")


class Machine:
    member: subprocess.Popen | None = None

    def __init__(self, shore: Station, number: int) -> None:
        self.shore, self.number, self.host = shore, number, f"{NETWORKS['haul']}.{number}"
        self.peer_url = f"https://{self.host}:2380"
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert self.holder.stdout and self.holder.stdout.readline()
        self.enter = f"nsenter --net --target {self.holder.pid}"
        sh(f"{self.enter} ip link set lo up")
        for name, prefix in NETWORKS.items():
            sh(f"ip link add name {name}{number} type veth peer name {name} netns {self.holder.pid}")
            sh(f"ip link set dev {name}{number} up master {name}")
            sh(f"{self.enter} ip address add {prefix}.{number}/24 dev {name}")
            sh(f"{self.enter} ip link set dev {name} up")
        shore.address = f"{NETWORKS['air']}.{number}"

    def plug(self, is_in: bool) -> None:
        """The cable is pulled at the far end, so packets vanish and the shore sees no error."""
        sh(f"ip link set dev haul{self.number} {'master haul' if is_in else 'nomaster'}")

    def start_member(self, cluster: list["Machine"], state: str = "new") -> None:
        peers = ",".join(f"{it.shore.name}={it.peer_url}" for it in cluster)
        command = f"{self.enter} {ETCD.replace('${HOST}', self.host)} --name {self.shore.name}"
        command += f" --initial-cluster {peers} --initial-cluster-state {state}"
        with open(f"{self.shore.folder}/etcd.log", "a") as log:
            self.member = subprocess.Popen(command.split(), cwd=self.shore.folder, stdout=log, stderr=log)

    def kill_member(self) -> None:
        if self.member:
            self.member.kill()
            self.member.wait()

    def wipe_member(self) -> None:
        self.kill_member()
        shutil.rmtree(f"{self.shore.folder}/etcd")

    def etcdctl(self, words: str, certificate: str | None = "identity/etcd") -> subprocess.CompletedProcess:
        command = f"etcdctl --endpoints https://{self.host}:2379 --cacert identity/etcd-ca.pem {words}"
        command += f" --cert {certificate}.pem --key {certificate}.key" if certificate else ""
        return subprocess.run(command.split(), cwd=self.shore.folder, capture_output=True, text=True)

    def close(self) -> None:
        self.kill_member()
        self.holder.communicate()
