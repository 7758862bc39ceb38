"""The stand-in detector: `detector.py HOOK SEED MOOD`. It says what it was given, then passes, fails or hangs.

The answer depends only on the seed, the boat, the version and the hook, so a version that has loaded loads again.
Now and then a model is corrupted during its first `check`, which may or may not notice.
"""

import json
import os
import random
import sys
import time
from pathlib import Path

from record import digest, flip

SPOILT = 0.05

hook, seed, mood = sys.argv[1:]
version = int(os.environ["DRIFTNET_VERSION"])


def say(event, **fields):
    line = {"time_us": time.time() * 1e6, "event": event, "hook": hook, "version": version, **fields}
    os.write(1, json.dumps(line).encode() + b"\n")


if hook == "stop":
    say("halted")
    sys.exit()
dice = random.Random(f"{seed} {os.environ['DRIFTNET_BOAT']} {version} {hook}")
# Shore may rightly recall a version that boats refuse, so in a rollout only the score tells good from sick.
answer = "pass" if version == 1 or mood == "easy" else dice.choices(["pass", "fail", "hang"], [90, 6, 4])[0]
say("called", model=digest(os.environ["DRIFTNET_MODEL"]), current=digest(os.environ["DRIFTNET_CURRENT"]))
time.sleep(600 if answer == "hang" else dice.uniform(0, 0.8))
once = Path(f"spoilt-{version}")
if (hook, answer) == ("check", "pass") and dice.random() < SPOILT and not once.exists():
    once.touch()
    say("spoilt")
    flip(Path(os.environ["DRIFTNET_MODEL"], "weights"), 0)
    answer = dice.choice(["pass", "fail"])
say("answered", ok=answer == "pass")
sys.exit(answer != "pass")
