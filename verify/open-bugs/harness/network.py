"""Gives a station a network of its own, and puts stations out of radio range."""

import subprocess

# The words that run a command in a station's own network, for those that have one.
inside: dict[str, list[str]] = {}
# The radio's port, for each station on loopback.
ports: dict[str, int] = {}


def shell(line: str, at: str = "") -> None:
    subprocess.run([*inside.get(at, []), "sh", "-ec", line], check=True)


def own_network(station: str) -> int:
    """Returns the id of a process that holds the new namespace open."""
    command = ["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep infinity"]
    holder = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert holder.stdout and holder.stdout.readline(), "no network namespace"
    inside[station] = ["nsenter", "--net", "--target", str(holder.pid)]
    return holder.pid


def out_of_range(*names: str, ends: tuple[str, ...] = ("sport", "dport")) -> None:
    """Puts these stations on loopback, and no others, out of everyone's range.

    With only the end `sport` they still hear, and with only `dport` they are still heard."""
    rules = ["table inet fault", "delete table inet fault", "table inet fault {"]
    rules += ["chain input {", "type filter hook input priority 0"]
    rules += [f"udp {end} {ports[name]} drop" for name in names for end in ends]
    subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, "}", "}\n"]), text=True, check=True)
