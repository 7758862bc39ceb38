"""Synthetic pictures of bright shapes on a noisy sea, with each shape's kind and box."""

from collections.abc import Sequence

import numpy as np
import torch
from PIL import Image, ImageDraw

# Each kind's number of points, and whether it is a star or a plain polygon.
SHAPES = [
    (3, False),
    (4, False),
    (4, True),
    (3, True),
    (6, True),
    (5, False),
    (9, True),
    (5, True),
    (7, True),
]

Target = dict[str, torch.Tensor]
Batch = tuple[torch.Tensor, list[Target]]


def corners(kind: int, rng: np.random.Generator, radius: float) -> np.ndarray:
    """The outline of a shape that lies wholly within the unit square."""
    points, is_star = SHAPES[kind]
    reach = radius * np.array([1, 0.4] * points if is_star else [1] * points)
    outline = reach * np.exp(2j * np.pi * (np.arange(len(reach)) / len(reach) + rng.random()))
    return np.c_[outline.real, outline.imag] + rng.uniform(radius, 1 - radius, 2)


def picture(rng: np.random.Generator, side: int, outlines: list[np.ndarray]) -> torch.Tensor:
    down, across = np.indices((side, side)) / side
    swell = 20 * np.sin(down * rng.uniform(10, 40) + across * rng.uniform(-9, 9))
    canvas = Image.fromarray((swell[:, :, None] + rng.uniform(40, 140, 3)).astype(np.uint8))
    for outline in outlines:
        colour = tuple(int(level) for level in rng.integers(120, 255, 3))
        ImageDraw.Draw(canvas).polygon([(x, y) for x, y in outline * side], colour)
    noisy = rng.normal(np.asarray(canvas), 10)
    return torch.from_numpy((noisy - 128) / 64).float().movedim(2, 0)


def batch(rng: np.random.Generator, count: int, kinds: Sequence[int], for_detector: bool) -> Batch:
    """A detector sees one or two shapes in 160 pixels, and a classifier sees one in 64."""
    side, most, radii = (160, 2, (0.14, 0.26)) if for_detector else (64, 1, (0.25, 0.45))
    pictures, targets = [], []
    for _ in range(count):
        drawn = rng.choice(kinds, rng.integers(most) + 1)
        outlines = [corners(kind, rng, rng.uniform(*radii)) for kind in drawn]
        boxes = np.array([np.r_[(it.min(0) + it.max(0)) / 2, np.ptp(it, axis=0)] for it in outlines])
        pictures.append(picture(rng, side, outlines))
        targets.append({"class_labels": torch.from_numpy(drawn), "boxes": torch.from_numpy(boxes).float()})
    return torch.stack(pictures), targets
