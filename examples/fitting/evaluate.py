"""Compares a fitted model with the one that was trained, and fails if it is noticeably worse."""

import sys
from pathlib import Path

from network import examine

(trained, trained_score), (fitted, fitted_score) = (examine(Path(name), 5000) for name in sys.argv[1:])
print(f"The accuracy is {trained_score:.2%} as trained, and {fitted_score:.2%} as fitted.")
print(f"{(trained == fitted).mean():.2%} of the answers are the same.")
sys.exit(fitted_score < trained_score - 0.005)
