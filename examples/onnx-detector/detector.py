"""A boat's detector: finds text in pictures, with ONNX Runtime.

`detector.py check` tries the model in $DRIFTNET_MODEL. `detector.py serve` answers ask.py on a socket. It starts
with no model, and loads only the folder that it is told, so it never runs a `current` that is stuck on a bad one.
"""

import itertools
import os
import socketserver
import sys
import threading
from pathlib import Path

import numpy as np
import onnxruntime
from PIL import Image, ImageDraw, ImageFont

WORDS = ["Kestrel", "Harbour", "Buoy 17", "Channel", "Depth 42", "Anchor", "Survey", "Pilot 3"]
THRESHOLD = 0.3


def test_card():
    """A picture whose answer is known: the model's input, and the box around each word."""
    picture = Image.new("RGB", (320, 256), "lightsteelblue")
    pen, font, boxes = ImageDraw.Draw(picture), ImageFont.load_default(24), []
    for number, word in enumerate(WORDS):
        corner = (20 + number % 2 * 160, 20 + number // 2 * 60)
        pen.text(corner, word, "black", font)
        left, top, right, bottom = pen.textbbox(corner, word, font)
        boxes.append(np.s_[top:bottom, left:right])
    return np.asarray(picture, np.float32).transpose(2, 0, 1)[None] / 127.5 - 1, boxes


class Model:
    def __init__(self, folder):
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(Path(folder, "detector.onnx"), options)
        self.run_options = onnxruntime.RunOptions()

    def end(self):
        """Breaks off whatever it is working on. A model may be bad by being slow."""
        self.run_options.terminate = True

    def score(self):
        """The share of the test card's words found, less the share of its background taken for text."""
        picture, boxes = test_card()
        found = self.session.run(None, {"x": picture}, self.run_options)[0][0, 0] > THRESHOLD
        background = np.ones_like(found)
        for box in boxes:
            background[box] = False
        words = np.mean([found[box].mean() > 0.25 for box in boxes])
        return max(0.0, words - found[background].mean())


class Question(socketserver.StreamRequestHandler):
    def __init__(self, connection, number, server):
        self.number = number
        super().__init__(connection, None, server)

    def handle(self):
        """An exception leaves the question unanswered, which ask.py reports."""
        word, _, folder = self.rfile.readline().decode().strip().partition(" ")
        answers = {"activate": self.server.activate, "stop": self.server.stop, "health": self.server.health}
        self.wfile.write(f"{answers[word](self.number, folder)}\n".encode())


class Detector(socketserver.ThreadingUnixStreamServer):
    """Each question has a thread, so that `activate` and `stop` never wait for a picture or for each other."""

    daemon_threads = True

    def __init__(self, path):
        super().__init__(path, Question)
        self.model, self.latest_order, self.numbers = None, 0, itertools.count(1)
        self.ordering, self.scoring = threading.Lock(), threading.Lock()

    def get_request(self):
        """Questions are numbered as they come, since their threads may run in any order."""
        return self.socket.accept()[0], next(self.numbers)

    def activate(self, order, folder):
        """If the model does not load, the old one stays."""
        self.take(order)
        model = Model(folder)
        self.install(order, model)
        return f"{model.score():.3f}"

    def stop(self, order, _):
        self.take(order)
        self.install(order, None)
        return "stopped"

    def take(self, order):
        with self.ordering:
            self.latest_order = max(self.latest_order, order)

    def install(self, order, model):
        with self.ordering:
            if order != self.latest_order:
                raise RuntimeError("a later order has overtaken this one")
            old, self.model = self.model, model
        if old:
            old.end()

    def health(self, *_):
        if not self.scoring.acquire(blocking=False):
            raise RuntimeError("the last picture is not finished")
        try:
            return f"{self.model.score():.3f}"
        finally:
            self.scoring.release()


def serve():
    Path("detector.sock").unlink(missing_ok=True)
    with Detector("detector.sock") as server:
        server.serve_forever()


def check():
    """Only that it loads and runs. Refusing a low score here would leave the canaries nothing to show."""
    Model(os.environ["DRIFTNET_MODEL"]).score()


if __name__ == "__main__":
    {"serve": serve, "check": check}[sys.argv[1]]()
