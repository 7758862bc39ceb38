"""Runs a model on fixed inputs, so that a fitted one can be compared with the one that was trained."""

import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import quotations
import scenes
import torch
import train
import transformers
from torchvision.ops import box_convert, box_iou


@dataclass
class Answers:
    logits: torch.Tensor  # A row for each answer.
    score: float | None = None


Judge = Callable[[Path], Answers]


def text(name: str, head: Any, count: int, question: str = "") -> Judge:
    """Judges a model like the hub's `name`, which `head` loads. Any question is asked of each text."""

    def judge(path: Path) -> Answers:
        tokenizer, lines, rows = (
            transformers.AutoTokenizer.from_pretrained(name),
            quotations.for_judging(count),
            [],
        )
        run = onnx_runner(path) if path.suffix == ".onnx" else torch_runner(path, name, head)
        for start in range(0, count, 25):
            part = lines[start : start + 25]
            if question:
                tokens = tokenizer(
                    [question] * 25,
                    part,
                    padding="max_length",
                    truncation=True,
                    max_length=64,
                    return_tensors="pt",
                )
            else:
                tokens = tokenizer(part, padding=True, return_tensors="pt")
            logits = run(tokens.input_ids, tokens.attention_mask)
            rows.append(logits if logits.ndim == 2 else logits[tokens.attention_mask.bool()])
        return Answers(torch.cat(rows))

    return judge


def torch_runner(path: Path, name: str, head: Any) -> Callable[..., torch.Tensor]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "model.safetensors").symlink_to(path)
        transformers.AutoConfig.from_pretrained(name).save_pretrained(folder)
        model = head.from_pretrained(folder, dtype=torch.float32)
    return lambda ids, mask: model(input_ids=ids, attention_mask=mask)[0]


def onnx_runner(path: Path) -> Callable[..., torch.Tensor]:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = torch.get_num_threads()
    model = onnxruntime.InferenceSession(path, options)
    return lambda ids, mask: torch.from_numpy(model.run(None, {"ids": ids.numpy(), "mask": mask.numpy()})[0])


def classifier(make: Callable[[], Any]) -> Judge:
    """The score is the accuracy on 1,000 new scenes."""

    def judge(path: Path) -> Answers:
        model = train.load(make(), path)
        pictures, targets = scenes.batch(np.random.default_rng(99), 1000, range(7), for_detector=False)
        logits = torch.cat([model(part, interpolate_pos_encoding=True).logits for part in pictures.split(50)])
        labels = torch.cat([target["class_labels"] for target in targets])
        return Answers(logits, (logits.argmax(1) == labels).float().mean().item())

    return judge


def detector(kinds: Sequence[int]) -> Judge:
    """The score is the mean average precision on 600 new scenes, at overlaps from 0.5 to 0.95."""

    def judge(path: Path) -> Answers:
        model = train.load(train.detector(), path)
        pictures, targets = scenes.batch(np.random.default_rng(99), 600, kinds, for_detector=True)
        outputs = [model(part) for part in pictures.split(20)]
        logits, boxes = (torch.cat([output[key] for output in outputs]) for key in ["logits", "pred_boxes"])
        precisions = [average_precisions(kind, logits, boxes, targets) for kind in kinds]
        return Answers(logits.flatten(0, 1), float(np.mean(precisions)))

    return judge


def average_precisions(
    kind: int, logits: torch.Tensor, boxes: torch.Tensor, targets: list[scenes.Target]
) -> list[float]:
    """One for each least overlap. The surest guesses come first, and each true box counts once."""
    sureness, guessed = logits.softmax(2)[:, :, :-1].max(2)
    truths = [box_convert(it["boxes"][it["class_labels"] == kind], "cxcywh", "xyxy") for it in targets]
    places = (guessed == kind).nonzero()[
        sureness[guessed == kind].argsort(descending=True)[: 2 * len(targets)]
    ]
    corners = box_convert(boxes, "cxcywh", "xyxy")
    guesses = [
        (scene, box_iou(corners[scene, [query]], truths[scene])[0].tolist())
        for scene, query in places.tolist()
    ]
    precisions = []
    for least in np.linspace(0.5, 0.95, 10):
        found: set[tuple[int, int]] = set()
        total = 0.0
        for rank, (scene, overlaps) in enumerate(guesses, 1):
            free = [(it, box) for box, it in enumerate(overlaps) if it >= least and (scene, box) not in found]
            if free:
                found.add((scene, max(free)[1]))
                total += len(found) / rank
        precisions.append(total / sum(map(len, truths)))
    return precisions
