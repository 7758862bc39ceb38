"""Small models. Each is a folder with weights, a tag that tells it from the others, and a score."""

import random
from pathlib import Path

from harness.setting import TOP


def noise(seed: int | str, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


def model(tag: str, /, **files: bytes) -> Path:
    """Has the same 100 kB of weights each time, unless `files` gives others."""
    folder = TOP / "models" / tag
    folder.mkdir(parents=True, exist_ok=True)
    usual = {"tag": tag.encode(), "score": b"0.9\n", "weights": noise(1, 100_000)}
    for name, content in (usual | files).items():
        (folder / name).write_bytes(content)
    return folder


def retrained(tag: str, size: int = 20_000) -> Path:
    """Shares no weights with the others."""
    return model(tag, weights=noise(tag, size))


def current(boat: str) -> str | None:
    """The tag of the model that a boat's `current` leads to."""
    file = TOP / boat / "data/current/tag"
    return file.read_text() if file.exists() else None
