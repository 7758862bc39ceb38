"""The member of etcd that runs beside each of three shores."""

from harness.daemons import spawn

HOSTS = {"shore": "192.0.2.1", "shore-west": "192.0.2.2", "shore-east": "192.0.2.3"}


def start_members(*names: str) -> None:
    """Starts etcd as the packaged unit does."""
    for name in names:
        url = f"https://{HOSTS[name]}"
        words = f"etcd --name {name} --data-dir etcd --logger zap --pre-vote".split()
        words += ["--max-request-bytes", "10485760"]
        words += ["--initial-cluster", ",".join(f"{it}=https://{host}:2380" for it, host in HOSTS.items())]
        words += ["--listen-client-urls", f"{url}:2379", "--advertise-client-urls", f"{url}:2379"]
        words += ["--listen-peer-urls", f"{url}:2380", "--initial-advertise-peer-urls", f"{url}:2380"]
        for side in "--", "--peer-":
            words += [f"{side}client-cert-auth", f"{side}trusted-ca-file", "identity/etcd-ca.pem"]
            words += [f"{side}cert-file", "identity/etcd.pem", f"{side}key-file", "identity/etcd.key"]
        spawn(name, words, log_name="etcd.log")
