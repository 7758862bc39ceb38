#!/usr/bin/env python3
"""Fine-tunes public models on the processor, and saves each version for run.py."""

import argparse
import copy
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import hub
import numpy as np
import quotations
import scenes
import torch
import transformers
from safetensors.torch import load_file, save_file
from torch.nn.utils import parametrize

Loss = Callable[[np.random.Generator], torch.Tensor]


def detector() -> Any:
    return transformers.DetrForObjectDetection.from_pretrained("facebook/detr-resnet-50").eval()


def classifier() -> Any:
    return transformers.ViTForImageClassification.from_pretrained("google/vit-base-patch16-224").eval()


def large_classifier() -> Any:
    """ViT-base with nine of its twelve blocks doubled, which makes 601 MB."""
    model = classifier()
    blocks = next(module for module in model.modules() if isinstance(module, torch.nn.ModuleList))
    for place in range(11, 2, -1):
        blocks.insert(place, copy.deepcopy(blocks[place]))
    return model


def detection(model: Any, kinds: Sequence[int]) -> Loss:
    def loss(rng: np.random.Generator) -> torch.Tensor:
        pictures, targets = scenes.batch(rng, 6, kinds, for_detector=True)
        with torch.autocast("cpu"):
            found = model(pictures)
        return model.loss_function(
            found.logits.float(), targets, "cpu", found.pred_boxes.float(), model.config
        )[0]

    return loss


def classification(model: Any, kinds: Sequence[int]) -> Loss:
    def loss(rng: np.random.Generator) -> torch.Tensor:
        pictures, targets = scenes.batch(rng, 16, kinds, for_detector=False)
        labels = torch.cat([target["class_labels"] for target in targets])
        with torch.autocast("cpu"):
            return model(pictures, labels=labels, interpolate_pos_encoding=True).loss

    return loss


def tune(rates: dict[torch.Tensor, float], loss: Loss, steps: int, seed: int) -> None:
    """Runs AdamW with a short warm-up. The rates fall to nothing over the second half."""
    groups = [{"params": [weights.requires_grad_()], "lr": rate} for weights, rate in rates.items()]
    optimiser, rng = torch.optim.AdamW(groups, fused=True), np.random.default_rng(seed)
    shares = np.interp(range(steps + 1), [-1, 14, steps / 2, steps], [0, 1, 1, 0]).tolist()
    schedule = torch.optim.lr_scheduler.LambdaLR(optimiser, lambda step: shares[step])
    for step in range(steps):
        value = loss(rng)
        value.backward()
        torch.nn.utils.clip_grad_norm_(list(rates), 1)
        optimiser.step()
        optimiser.zero_grad()
        schedule.step()
        if step % 50 == 0:
            print(f"step {step} of {steps}: loss {value.item():.3f}", flush=True)


def save(model: Any, folder: Path, name: str) -> None:
    weights = {key: tensor.contiguous() for key, tensor in model.state_dict().items()}
    save_file(weights, folder / f"{name}.safetensors")


def load(model: Any, path: Path) -> Any:
    model.load_state_dict(load_file(path))
    return model


def tune_detector(model: Any, kinds: Sequence[int], rate: float, steps: int, seed: int) -> None:
    rates = {weights: 1e-5 if "backbone" in name else rate for name, weights in model.named_parameters()}
    tune(rates, detection(model, kinds), steps, seed)


def detr(folder: Path) -> None:
    """Five releases in a row. The first learns three shapes, and each later one learns another."""
    model = detector()
    save(model, folder, "detr0")
    for release in range(1, 6):
        rate, steps = (1e-4, 500) if release == 1 else (5e-5, 200)
        tune_detector(model, range(release + 2), rate, steps, seed=release)
        save(model, folder, f"detr{release}")


def other_detr(folder: Path) -> None:
    model = detector()
    tune_detector(model, [5, 7, 8], 1e-4, 500, seed=11)
    save(model, folder, "other-detr")


def large(folder: Path) -> None:
    """The base knows three shapes. Every weight is then tuned on seven."""
    model = large_classifier()
    for version, (kinds, steps) in enumerate([(3, 60), (7, 300)]):
        tune(dict.fromkeys(model.parameters(), 5e-5), classification(model, range(kinds)), steps, version)
        save(model, folder, f"large{version}")


class Adapter(torch.nn.Module):
    """Adds a LoRA of rank 8 to a matrix."""

    def __init__(self, rows: int, columns: int) -> None:
        super().__init__()
        self.up = torch.nn.Parameter(torch.zeros(rows, 8))
        self.down = torch.nn.Parameter(torch.randn(8, columns) / columns**0.5)

    def forward(self, weights: torch.Tensor) -> torch.Tensor:
        return weights + self.up @ self.down


def lora(folder: Path) -> None:
    model = classifier().requires_grad_(False)
    save(model, folder, "vit")
    layers = [module for module in model.modules() if isinstance(module, torch.nn.Linear)]
    for layer in layers:
        parametrize.register_parametrization(layer, "weight", Adapter(*layer.weight.shape))
    rates = {weights: 1e-3 for weights in model.parameters() if weights.requires_grad}
    tune(rates, classification(model, range(7)), 300, seed=1)
    for layer in layers:
        parametrize.remove_parametrizations(layer, "weight")
    save(model, folder, "lora")


def topics(folder: Path) -> None:
    """Teaches DistilBERT to tell quotations on computers from others, and saves it in fp16."""
    model = transformers.AutoModelForSequenceClassification.from_pretrained(hub.DISTILBERT)
    tokenizer = transformers.AutoTokenizer.from_pretrained(hub.DISTILBERT)
    texts = [
        quotations.on("wisdom") + quotations.on("men-women"),
        quotations.on("computers") + quotations.on("linux"),
    ]

    def loss(rng: np.random.Generator) -> torch.Tensor:
        labels = rng.integers(2, size=16)
        tokens = tokenizer(
            [str(rng.choice(texts[label])) for label in labels], padding=True, return_tensors="pt"
        )
        with torch.autocast("cpu"):
            return model(tokens.input_ids, tokens.attention_mask, labels=torch.from_numpy(labels)).loss

    save(model.half(), folder, "topics0")
    tune(dict.fromkeys(model.float().parameters(), 3e-5), loss, 200, seed=1)
    save(model.half(), folder, "topics1")


if __name__ == "__main__":
    runs = {"detr": detr, "other-detr": other_detr, "large": large, "lora": lora, "topics": topics}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--runs", nargs="+", choices=runs, default=list(runs))
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    for run in args.runs:
        torch.manual_seed(0)
        runs[run](args.folder)
