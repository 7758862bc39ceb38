"""A long history, a restart or a large delta keeps a release from a boat that needs it."""

from harness.commands import must, publish, run, stage_for_all
from harness.daemons import start, stop
from harness.detectors import adjustable, loaded
from harness.fleets import fleet
from harness.models import model, noise
from harness.outcome import demand, until
from harness.setting import CONTROL, TOP


def test_an_export_lacks_the_deltas_that_an_island_needs():
    """An export must bring a boat that missed 13 releases up to date, or `export` or `import` must warn.

    In the control it missed 12."""
    last = 13 if CONTROL else 14
    fleet("auk", "brant", aboard=adjustable(), started=False)
    start("shore", "brant")
    for version in range(2, last + 1):
        head = b"".join(noise(part, 1000) for part in range(version))
        publish(model(f"v{version}", head=head), "--version", version, "--yes")
    stage_for_all(last)
    assert until(lambda: loaded("brant") == last, 90), "the boat in range did not catch up"
    exported = must("export", TOP / "everything")
    stop("shore", "brant")
    start("auk")
    assert until(lambda: loaded("auk") == 1, 40), "auk loaded nothing"
    imported = run("import", TOP / "everything", at="auk")
    has_arrived = until(lambda: loaded("auk") == last, 90)
    is_told = imported.code != 0 or imported.stderr.strip() or exported.stderr.strip()
    demand(has_arrived or is_told, f"auk runs {loaded('auk')}, and `import` gave {imported}")
