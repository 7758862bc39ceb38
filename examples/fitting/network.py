"""A small neural network that tells kinds of sonar echo apart. It stands in for your model."""

from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

SAMPLES, KINDS = 256, 4
WIDTHS = [SAMPLES, 512, 512, KINDS]
FILE = "model.safetensors"

Layers = list[np.ndarray]


def echoes(rng: np.random.Generator, count: int, kinds: int) -> tuple[np.ndarray, np.ndarray]:
    """Each kind of contact rings at its own pitch, under heavy noise."""
    kind = rng.integers(kinds, size=count)
    pitch = 0.2 + 0.1 * kind + rng.normal(0, 0.005, count)
    tone = np.sin(pitch[:, None] * np.arange(SAMPLES) + rng.uniform(0, 2 * np.pi, (count, 1)))
    return rng.normal(0.5 * tone).astype(np.float32), kind


def load(folder: Path) -> Layers:
    return [layer for _, layer in sorted(load_file(folder / FILE).items())]


def activations(layers: Layers, echo: np.ndarray) -> list[np.ndarray]:
    """The input of each layer, and last the output of the network."""
    values = [echo]
    for layer in layers[:-1]:
        values.append(np.maximum(values[-1] @ layer.T, 0))
    return [*values, values[-1] @ layers[-1].T]


def examine(folder: Path, count: int) -> tuple[np.ndarray, float]:
    """A model's answers for some echoes that it was not trained on, and the share of them that is right."""
    echo, kind = echoes(np.random.default_rng(0), count, KINDS)
    answers = activations(load(folder), echo)[-1].argmax(1)
    return answers, float(np.mean(answers == kind))
