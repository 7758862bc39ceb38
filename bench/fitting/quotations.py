"""Short English texts, from Debian's package `fortunes`. Its maintainers sorted them by topic."""

import random
from pathlib import Path

JUDGED = ["art", "food", "literature", "love", "news", "people", "politics", "science", "sports", "work"]


def on(topic: str) -> list[str]:
    texts = Path("/usr/share/games/fortunes", topic).read_text().split("\n%\n")
    return [line for text in texts if 40 < len(line := " ".join(text.split())) < 200]


def for_judging(count: int) -> list[str]:
    """These need no labels, since the trained model's answers serve as those. The shortest come first."""
    return sorted(random.Random(0).sample([line for topic in JUDGED for line in on(topic)], count), key=len)
