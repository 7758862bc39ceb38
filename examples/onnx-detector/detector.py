"""A boat's detector: finds text in pictures, with ONNX Runtime.

`detector.py check` tries the model in $DRIFTNET_MODEL. `detector.py serve` starts on the one in data/current, and
answers ask.py on a socket. It reloads from the folder that it is told, so it can revert even if `current` cannot move.
"""

import os
import socketserver
import sys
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

    def score(self):
        """The share of the test card's words found, less the share of its background taken for text."""
        picture, boxes = test_card()
        found = self.session.run(None, {"x": picture})[0][0, 0] > THRESHOLD
        background = np.ones_like(found)
        for box in boxes:
            background[box] = False
        words = np.mean([found[box].mean() > 0.25 for box in boxes])
        return max(0.0, words - found[background].mean())


class Question(socketserver.StreamRequestHandler):
    def handle(self):
        """An exception leaves the old model in place and the question unanswered, which ask.py reports."""
        word, _, folder = self.rfile.readline().decode().strip().partition(" ")
        if word == "stop":
            self.server.model = None
            self.wfile.write(b"stopped\n")
            return
        if word == "activate":
            self.server.model = Model(folder)
        self.wfile.write(f"{self.server.model.score():.3f}\n".encode())


def serve():
    Path("detector.sock").unlink(missing_ok=True)
    model = Model("data/current")
    with socketserver.UnixStreamServer("detector.sock", Question) as server:
        server.model = model
        server.serve_forever()


def check():
    """Only that it loads and runs. Refusing a low score here would leave the canaries nothing to show."""
    Model(os.environ["DRIFTNET_MODEL"]).score()


if __name__ == "__main__":
    {"serve": serve, "check": check}[sys.argv[1]]()
