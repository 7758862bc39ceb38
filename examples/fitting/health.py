"""A boat's `health` command: the share of some known echoes that the current model gets right."""

from pathlib import Path

from network import examine

print(examine(Path("data/current"), 500)[1])
