"""Trains a tiny classifier of sonar echoes, and writes it to a folder. It stands in for your training script."""

import argparse
import json
import math
import random
from pathlib import Path

# How far a contact's echo lies from clutter, in each feature.
CONTACT = [2.0, -1.5, 1.0, 2.5]


def echoes(count, seed):
    rng = random.Random(seed)
    for _ in range(count):
        is_contact = rng.random() < 0.5
        yield [1.0] + [rng.gauss(mean * is_contact, 1) for mean in CONTACT], is_contact


def odds(weights, echo):
    return sum(weight * feature for weight, feature in zip(weights, echo, strict=True))


def train(examples, swap_labels):
    weights = [0.0] * (len(CONTACT) + 1)
    for echo, is_contact in echoes(examples, seed=1):
        error = (is_contact != swap_labels) - 1 / (1 + math.exp(-odds(weights, echo)))
        weights = [weight + 0.05 * error * feature for weight, feature in zip(weights, echo, strict=True)]
    return weights


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--examples", type=int, default=500)
    parser.add_argument("--swap-labels", action="store_true", help="a bug, to see a release recalled")
    args = parser.parse_args()
    (args.folder / "weights.json").write_text(json.dumps(train(args.examples, args.swap_labels)))
