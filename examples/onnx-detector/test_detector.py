"""What the detector owes a boat whatever its model does. ONNX Runtime is a stand-in here."""

import socket
import sys
import tempfile
import threading
import time
import types
import unittest
from contextlib import chdir
from pathlib import Path
from unittest import mock

GIVE_UP_S = 30
loaded, working, broken_off = [], threading.Event(), threading.Event()


class NeverFinishes:
    def __init__(self, path, _options):
        loaded.append(path)

    def run(self, _outputs, _inputs, options=None):
        working.set()
        while not getattr(options, "terminate", False):
            time.sleep(0.01)
        broken_off.set()
        raise SystemExit


options = types.SimpleNamespace
sys.modules["onnxruntime"] = options(
    InferenceSession=NeverFinishes, SessionOptions=options, RunOptions=options
)


def ask(question):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(GIVE_UP_S)
    deadline = time.monotonic() + GIVE_UP_S
    while connection.connect_ex("detector.sock") and time.monotonic() < deadline:
        time.sleep(0.01)
    connection.sendall(f"{question}\n".encode())
    return connection


class Detector(unittest.TestCase):
    def setUp(self):
        loaded.clear()

    def test_it_loads_only_what_it_is_told_and_stops_a_model_in_mid_picture(self):
        import detector

        with tempfile.TemporaryDirectory() as folder, chdir(folder):
            threading.Thread(target=detector.serve, daemon=True).start()
            with ask("activate told"):
                self.assertTrue(working.wait(GIVE_UP_S))
                self.assertEqual(loaded, [Path("told/detector.onnx")])
                with ask("stop") as stop:
                    self.assertEqual(stop.recv(100), b"stopped\n")
                self.assertTrue(broken_off.wait(GIVE_UP_S))

    def test_an_order_whose_thread_begins_late_undoes_no_later_one(self):
        import detector

        stopped, setup, waits = threading.Event(), detector.Question.setup, iter([2])

        def late_setup(question):
            stopped.wait(next(waits, 0))
            setup(question)

        with (
            tempfile.TemporaryDirectory() as folder,
            chdir(folder),
            mock.patch.object(detector.Question, "setup", late_setup),
            mock.patch.object(detector.Model, "score", return_value=0.9),
        ):
            threading.Thread(target=detector.serve, daemon=True).start()
            with ask("activate bad") as activate, ask("stop") as stop:
                self.assertEqual(stop.recv(100), b"stopped\n")
                stopped.set()
                activate.recv(100)
            with ask("health") as health:
                self.assertEqual(health.recv(100), b"", "Z13: a model is on")


if __name__ == "__main__":
    unittest.main()
