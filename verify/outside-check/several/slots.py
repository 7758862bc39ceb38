"""Releases of Driftnet's own program and config, set up as docs/upgrading.md says."""

import json
import platform
from pathlib import Path

from disks import sh
from fleet import Fleet
from station import Station

PROGRAM, CONFIG = "driftnet", "driftnet-config"
# The ways in which a release can be bad. Its tag ends with one of them.
FLAWS = {PROGRAM: ["crashes", "hangs", "deaf", "dies", "foreign"], CONFIG: ["port"]}
FILE = f"driftnet-{platform.machine()}"
SOURCE = Path(__file__).resolve().with_name("program.c")
# Where an ELF file names its processor, and the number of the M32, which nothing runs or emulates.
MACHINE_AT, M32 = 18, b"\1\0"


def make_program(fleet: Fleet, tag: str) -> Path:
    folder = Path(fleet.folder, f"m-{tag}")
    folder.mkdir()
    sh(f"""cc -DTAG='"{tag}"' -DREAL='"{fleet.binary}"' -o {folder / FILE} {SOURCE}""")
    if tag.endswith("foreign"):
        with open(folder / FILE, "r+b") as file:
            file.seek(MACHINE_AT)
            file.write(M32)
    return folder


def make_config(fleet: Fleet, tag: str) -> Path:
    """Its `health` command leaves the tag in a file, which shows that the config is really in use."""
    file = Path(fleet.folder, f"{tag}.toml")
    text = f'[detector]\nhealth = "echo {tag} >>configs; exec ./detector health"\n'
    file.write_text(text + '[radio]\nbind = "127.0.0.1:7"\n' * tag.endswith("port"))
    return file


def install_launchers(fleet: Fleet) -> None:
    """The launcher must lie beside the program."""
    packaged = make_program(fleet, "v1-packaged") / FILE
    for boat in fleet.boats:
        boat.program = [str(Path(fleet.binary).with_name("driftnet-launcher")), str(packaged)]
    for track in FLAWS:
        fleet.keys[track] = json.loads(fleet.offline(f"new-track {track} --fleet fleet --json"))["key"]


def forge_programs(boat: Station) -> None:
    """Each program on the disk still runs, but under a tag that nobody has signed."""
    for file in Path(boat.data.folder).rglob(FILE):
        file.write_bytes(file.read_bytes().replace(b"-driftnet-", b"-unsigned-", 1))


def read_launches(fleet: Fleet, boat: Station) -> None:
    for t, tag, briefing in (line.split(" ", 2) for line in boat.read("launches").splitlines()):
        launch = json.loads(briefing)["launch"]
        names = (slot["name"].split("@") for slot in launch["slots"])
        versions = {track: int(rest.split("-")[0]) for track, rest in names}
        on_trial = launch["trial"] and launch["trial"]["slot"]["name"].split("@")[0]
        fleet.note("launch", t=float(t), at=boat.name, tag=tag, versions=versions, on_trial=on_trial)
    fleet.note("config", at=boat.name, tag=boat.read("configs").rpartition("\n")[2])
