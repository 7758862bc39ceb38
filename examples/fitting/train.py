"""Trains every weight of the network, and writes it to a folder. It stands in for your training script."""

import argparse
from itertools import pairwise
from pathlib import Path

import network
import numpy as np
from safetensors.numpy import save_file

STEPS, BATCH, RATE = 600, 128, 0.05


def untrained(rng: np.random.Generator) -> network.Layers:
    shapes = [(outputs, inputs) for inputs, outputs in pairwise(network.WIDTHS)]
    return [rng.normal(0, shape[1] ** -0.5, shape).astype(np.float32) for shape in shapes]


def descend(layers: network.Layers, echo: np.ndarray, kind: np.ndarray) -> None:
    """Takes one step down the gradient of the cross-entropy."""
    *inputs, output = network.activations(layers, echo)
    odds = np.exp(output - output.max(1, keepdims=True))
    error = odds / odds.sum(1, keepdims=True) - np.eye(network.KINDS, dtype=np.float32)[kind]
    for layer, seen in zip(layers[::-1], inputs[::-1], strict=True):
        gradient, error = error.T @ seen, (error @ layer) * (seen > 0)
        layer -= RATE / BATCH * gradient


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--kinds", type=int, required=True, help="how many kinds of echo to learn")
    parser.add_argument("--start", type=Path, help="the model to fine-tune")
    args = parser.parse_args()
    rng = np.random.default_rng(args.kinds)
    layers = network.load(args.start) if args.start else untrained(rng)
    for _ in range(STEPS):
        descend(layers, *network.echoes(rng, BATCH, args.kinds))
    args.folder.mkdir()
    save_file({f"layer{number}": layer for number, layer in enumerate(layers)}, args.folder / network.FILE)
