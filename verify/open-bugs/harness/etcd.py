"""The member of etcd that runs beside each of three shores."""

import shutil
import signal
import subprocess

from harness.daemons import spawn
from harness.outcome import until
from harness.setting import TOP

HOSTS = {"shore": "192.0.2.1", "shore-west": "192.0.2.2", "shore-east": "192.0.2.3"}
_members: dict[str, subprocess.Popen[bytes]] = {}


def start_members(*names: str, options: str = "") -> None:
    """Starts etcd as the packaged unit does."""
    for name in names:
        url = f"https://{HOSTS[name]}"
        words = f"etcd --name {name} --data-dir etcd --logger zap --pre-vote {options}".split()
        words += ["--max-request-bytes", "10485760"]
        words += ["--initial-cluster", ",".join(f"{it}=https://{host}:2380" for it, host in HOSTS.items())]
        words += ["--listen-client-urls", f"{url}:2379", "--advertise-client-urls", f"{url}:2379"]
        words += ["--listen-peer-urls", f"{url}:2380", "--initial-advertise-peer-urls", f"{url}:2380"]
        for side in "--", "--peer-":
            words += [f"{side}client-cert-auth", f"{side}trusted-ca-file", "identity/etcd-ca.pem"]
            words += [f"{side}cert-file", "identity/etcd.pem", f"{side}key-file", "identity/etcd.key"]
        _members[name] = spawn(name, words, log_name="etcd.log")


def kill_members(*names: str, how: signal.Signals = signal.SIGKILL) -> None:
    for name in names:
        _members[name].send_signal(how)
        _members[name].wait()


def wipe_members(*names: str) -> None:
    for name in names:
        shutil.rmtree(TOP / name / "etcd")


def replace_member(name: str) -> None:
    """Has the others take a new, empty member in place of a dead one."""
    other = next(it for it in HOSTS if it != name)
    listed = until(lambda: _etcdctl(other, "member list").stdout, 30, 1).splitlines()
    old = next(line.split(",")[0] for line in listed if f", {name}," in line)
    _insist(other, f"member remove {old}")
    _insist(other, f"member add {name} --peer-urls https://{HOSTS[name]}:2380")
    start_members(name, options="--initial-cluster-state existing")


def _insist(at: str, words: str) -> None:
    assert until(lambda: _etcdctl(at, words).returncode == 0, 30, 1), f"etcd refuses `{words}`"


def _etcdctl(at: str, words: str) -> subprocess.CompletedProcess[str]:
    keys = "--cacert identity/etcd-ca.pem --cert identity/etcd.pem --key identity/etcd.key"
    command = f"etcdctl --endpoints https://{HOSTS[at]}:2379 {keys} {words}"
    return subprocess.run(command.split(), cwd=TOP / at, capture_output=True, text=True)
