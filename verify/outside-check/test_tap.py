"""The tap reads every kind of frame that docs/internals/wire.md lists."""

import tempfile
import unittest
from pathlib import Path

import wire
from tap import Tap


class TheTap(unittest.TestCase):
    def test_holds_a_floors_symbol_to_the_same_bytes_as_any_other(self):
        noted = []
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "frame.key").write_text(f"frame {'07' * 32}")
            tap = Tap(lambda what, **_: noted.append(what), Path(folder))
        for second, (kind, filling) in enumerate([(0, 0), (2, 0), (2, 1)]):
            body = wire.symbol_body(9, 0, 0, bytes([filling]) * wire.SYMBOL_SIZE)
            tap.hear("auk", tap.keys.seal(1, bytes(4), bytes([kind]) + body[1:]), second)
        self.assertEqual(noted, ["sent", "sent", "sent_wrong", "sent"])
