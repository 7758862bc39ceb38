"""The models that are published, and their hashes."""

import hashlib
import os
import random
from pathlib import Path

MODEL_BYTES = 2_500_000


def digest(folder: Path) -> str | None:
    """The hash that `detector.sh` gives a model, or None if there is no model to read."""
    paths = sorted(Path(at, name) for at, _, names in os.walk(folder) for name in names)
    try:
        sums = [f"{hashlib.md5(it.read_bytes()).hexdigest()}  ./{it.relative_to(folder)}\n" for it in paths]
    except OSError:
        return None
    return hashlib.md5("".join(sums).encode()).hexdigest() if sums else None


class Models:
    """Each model is a folder with a tag such as `v7`. A tag with "sick" in it scores badly."""

    def __init__(self, folder: str) -> None:
        self.folder = folder
        self.weights: dict[str | None, bytes] = {None: random.Random(1).randbytes(MODEL_BYTES)}

    def make(self, tag: str, change: int, base: str | None) -> Path:
        """With no `base`, the end of the weights is new. Otherwise any stretch of the base's is, and a
        file may move."""
        dice, folder, old = random.Random(tag), Path(self.folder, f"m-{tag}"), self.weights[base]
        at = dice.randrange(MODEL_BYTES - change) if base else MODEL_BYTES - change
        self.weights[tag] = old[:at] + dice.randbytes(change) + old[at + change :]
        folder.mkdir(exist_ok=True)
        (folder / "TAG").write_text(tag.ljust(15) + "\n")
        (folder / "w.bin").write_bytes(self.weights[tag])
        if base:
            (folder / "meta").mkdir(exist_ok=True)
            (folder / "meta" / f"labels-{dice.randrange(3)}").write_text(tag)
        return folder
