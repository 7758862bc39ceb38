"""Withdrawing a key loses something that should outlast it, or leaves something that should go with it."""

from harness.commands import must, office, run
from harness.fleets import fleet
from harness.models import model
from harness.network import shell
from harness.outcome import demand, slow
from harness.setting import CONTROL, FLEET, TOP


def export_records():
    must("export", TOP / "records", "--records-only")
    return TOP / "records"


@slow
def test_a_tracks_outside_key_is_replaced_by_a_file():
    """`rotate root release` must keep a track's key that is behind a signer, even if its file has moved.

    The control leaves the file in the fleet's folder."""
    fleet("auk")
    secret, public = TOP / "sonar.pem", TOP / "sonar.pub"
    shell(f"openssl genpkey -algorithm ed25519 -out {secret}")
    shell(f"openssl pkey -in {secret} -pubout -out {public}")
    signer = f"command:openssl pkeyutl -sign -inkey {secret} -rawin -in /dev/stdin"
    outside = "--release-public", public, "--release-signer", signer
    others = set(FLEET.glob("*.key"))
    office("new-track", "sonar", "--model", model("sonar"), *outside)
    must("import", FLEET / "sonar.track")
    (file,) = set(FLEET.glob("*.key")) - others
    if not CONTROL:
        file.rename(TOP / file.name)
    done = run("rotate", "--fleet", FLEET, "--records", export_records(), "root", "release", at=".")
    if done.code and not CONTROL:
        return
    is_kept = "keeps its own key" in done.text
    demand(is_kept, f"the track keeps its key: {is_kept}")
