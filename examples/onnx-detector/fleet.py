"""Shore and eight boats on loopback. A good model must reach all, and a bad one be rolled back."""

import importlib.metadata
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import onnx
from onnx import numpy_helper

HERE = Path(__file__).resolve().parent
FACTORY = "rapidocr_onnxruntime/models/ch_PP-OCRv4_det_infer.onnx"
BOATS = ["auk", "brant", "coot", "dunlin", "eider", "fulmar", "gannet", "heron"]
STATIONS = ["shore", *BOATS]
CANARIES = {"brant", "gannet"}
GIVE_UP_S = 180

CONFIG = """
notify.command = 'echo "$DRIFTNET_TEXT" >> alerts'

[radio]
kind = "links"
rate = "8Mbps"
bind = "{address}"
neighbours = {neighbours}

[detector]
check = ["{python}", "{here}/detector.py", "check"]
activate = ["{python}", "{here}/ask.py", "activate"]
activate_folder = ["{python}", "{here}/ask.py", "activate"]
stop = ["{python}", "{here}/ask.py", "stop"]
health = ["{python}", "{here}/ask.py", "health"]
health_every = "2s"

[log]
format = "json"
"""


def write_model(version, model):
    Path(f"v{version}").mkdir()
    onnx.save(model, f"v{version}/detector.onnx")


def stir_convolutions(model, share):
    rng = np.random.default_rng(1)
    kernels = {node.input[1] for node in model.graph.node if node.op_type == "Conv"}
    for node in model.graph.node:
        if node.output[0] in kernels:
            tensor = node.attribute[0].t
            weights = numpy_helper.to_array(tensor)
            tensor.raw_data = (
                (weights + rng.normal(0, share * weights.std(), weights.shape)).astype("<f4").tobytes()
            )
    return model


def driftnet(line):
    print(f"$ driftnet {line}", flush=True)
    subprocess.run(["driftnet", *line.split()], check=True)


def at_shore(line):
    driftnet(f"{line} --config shore/driftnet.toml")


def configure():
    """A line, in which each station hears two on either side. Each run has its own loopback address."""
    high, low = os.getpid().to_bytes(4)[2:]
    addresses = [f"127.74.{high}.{low}:{7474 + place}" for place in range(len(STATIONS))]
    for place, name in enumerate(STATIONS):
        near = addresses[max(0, place - 2) : place] + addresses[place + 1 : place + 3]
        config = CONFIG.format(address=addresses[place], neighbours=near, python=sys.executable, here=HERE)
        Path(name, "driftnet.toml").write_text(config)


def start(stack, station, log, *command):
    with open(Path(station, log), "w") as file:
        process = subprocess.Popen(command, cwd=station, stdout=subprocess.DEVNULL, stderr=file)
    stack.enter_context(process)
    stack.callback(process.kill)


def logged(event, version):
    """The boats that have logged this."""

    def has(boat):
        whole_lines = Path(boat, "driftnet.log").read_text().split("\n")[:-1]
        return any(
            {"event": event, "version": version}.items() <= json.loads(line).items() for line in whole_lines
        )

    return set(filter(has, BOATS))


def sees(boat: str) -> bool:
    """The detector gives no answer while it is scoring a picture for the daemon, or changing its model."""
    ask = [sys.executable, HERE / "ask.py", "health"]
    answer = subprocess.run(ask, cwd=boat, capture_output=True, check=False)
    return answer.returncode == 0 and float(answer.stdout) > 0.9


def all_run(version):
    model = Path(f"v{version}/detector.onnx").read_bytes()
    return all(Path(boat, "data/current/detector.onnx").read_bytes() == model for boat in BOATS)


def wait_until(what, done):
    deadline = time.monotonic() + GIVE_UP_S
    while not done():
        if time.monotonic() > deadline:
            at_shore("status --boats")
            sys.exit(f"FAILED: gave up waiting until {what}")
        time.sleep(0.5)
    print(f"--> {what}\n", flush=True)


def launch(stack):
    driftnet("new-fleet fleet --model v1")
    driftnet(f"enrol --fleet fleet --out . {' '.join(BOATS)}")
    driftnet("new-shore --fleet fleet --out shore")
    configure()
    for boat in BOATS:
        start(stack, boat, "detector.log", sys.executable, HERE / "detector.py", "serve")
    wait_until("the detectors are up", lambda: all(Path(boat, "detector.sock").exists() for boat in BOATS))
    for name in STATIONS:
        start(stack, name, "driftnet.log", "driftnet", "boat" if name in BOATS else "shore")

    def scored():
        status = subprocess.run(
            ["driftnet", "status", "--json"], cwd="shore", capture_output=True, check=False
        )
        boats = json.loads(status.stdout)["fleet"]["boats"] if status.returncode == 0 else [{"report": None}]
        return all(boat["report"] and boat["report"]["health"]["score"] is not None for boat in boats)

    wait_until("shore has a score from every boat", scored)


def roll_out(version):
    at_shore(f"publish v{version} --version {version} --key fleet/release.key")
    at_shore(f"rollout {version} --stages 25,100 --soak 10s --pin {','.join(sorted(CANARIES))}")


def main(stack):
    model = onnx.load(importlib.metadata.distribution("rapidocr-onnxruntime").locate_file(FACTORY))
    write_model(1, model)
    write_model(2, stir_convolutions(model, 0.001))
    write_model(3, stir_convolutions(model, 0.3))
    launch(stack)

    roll_out(2)
    wait_until(
        "the tuned model runs on every boat", lambda: logged("activated", 2) == set(BOATS) and all_run(2)
    )

    roll_out(3)
    wait_until("every boat has heard the rollback", lambda: logged("heard_rollback", 3) == set(BOATS))
    wait_until("every detector sees again", lambda: all_run(2) and all(map(sees, BOATS)))
    at_shore("status --audit")
    blinded = logged("activated", 3)
    if not blinded or not blinded <= CANARIES:
        sys.exit(f"FAILED: the damaged model ran on {sorted(blinded)}")
    print("PASSED: the tuned model reached every boat, and the damaged one was stopped at the canaries.")


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        main(stack)
