"""A boat's `health` command: how many of some known echoes the current model gets right."""

import json
from pathlib import Path

from train import echoes, odds

weights = json.loads(Path("data/current/weights.json").read_text())
right = [(odds(weights, echo) > 0) == is_contact for echo, is_contact in echoes(500, seed=2)]
print(sum(right) / len(right))
