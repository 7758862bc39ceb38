"""Withdrawing a key loses something that should outlast it, or leaves something that should go with it."""

from harness.commands import must, office, run, stage_for_all, try_publish
from harness.fleets import fleet
from harness.models import current, model
from harness.network import shell
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, TOP


def export_records():
    must("export", TOP / "records", "--records-only")
    return TOP / "records"


def roll_out(version, tag, *words):
    stage_for_all(version, *words)
    assert until(lambda: current("auk") == tag, 60), f"auk did not take version {version}"


def demand_a_question_about(bad, key):
    done = try_publish(bad, key=key)
    assert done.code == 0 or "very bytes" in done.text, f"`publish` failed for another reason: {done}"
    demand(done.code, "`publish` asks" if done.code else f"signed unasked as version {done.json['version']}")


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
