#!/usr/bin/env python3
"""Is the exact delta of one fine-tune as small in every format and layout?"""

import argparse
import tempfile
from collections.abc import Callable
from pathlib import Path

import commands
import gguf
import hub
import torch
from safetensors.torch import save_file
from transformers import AutoModelForSequenceClassification as Sorter

Weights = dict[str, torch.Tensor]
Form = Callable[[str, Path], object]  # Writes the hub's model of this name into a folder.


def weights(name: str) -> Weights:
    torch.manual_seed(0)
    return Sorter.from_pretrained(name).state_dict()


def changed(change: Callable[[str, torch.Tensor], tuple[str, torch.Tensor]]) -> Form:
    return lambda name, folder: save_file(
        dict(change(*it) for it in weights(name).items()), folder / "model.safetensors"
    )


def as_gguf(kind: gguf.GGMLQuantizationType) -> Form:
    def write(name: str, folder: Path) -> None:
        writer = gguf.GGUFWriter(folder / "model.gguf", "bert")
        for key, tensor in weights(name).items():
            own_kind = kind if tensor.ndim > 1 else gguf.GGMLQuantizationType.F32
            writer.add_tensor(key, gguf.quants.quantize(tensor.numpy(), own_kind), raw_dtype=own_kind)
        for part in [
            writer.write_header_to_file,
            writer.write_kv_data_to_file,
            writer.write_tensors_to_file,
            writer.close,
        ]:
            part()

    return write


def pickled(name: str, folder: Path) -> None:
    torch.save(weights(name), folder / "model.pt")


PLAIN = changed(lambda key, tensor: (key, tensor))
F16, Q8 = as_gguf(gguf.GGMLQuantizationType.F16), as_gguf(gguf.GGMLQuantizationType.Q8_0)
FORMS: dict[str, tuple[Form, Form]] = {
    "safetensors": (PLAIN, PLAIN),
    "torch.save": (pickled, pickled),
    "gguf-f16": (F16, F16),
    "gguf-q8": (Q8, Q8),
    "renamed": (PLAIN, changed(lambda key, tensor: (key[::-1], tensor))),
    "grown": (PLAIN, changed(lambda key, it: (key, torch.cat([it, -it[:8]]) if "word_emb" in key else it))),
    "to-fp16": (PLAIN, changed(lambda key, tensor: (key, tensor.half()))),
    "to-onnx": (PLAIN, lambda name, folder: hub.export(name, Sorter, folder)),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, help="each build of driftnet to compare")
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    args = parser.parse_args()
    for form in args.forms:
        with tempfile.TemporaryDirectory() as old, tempfile.TemporaryDirectory() as new:
            FORMS[form][0](hub.DISTILBERT, Path(old))
            FORMS[form][1](hub.SST2, Path(new))
            for program in args.programs:
                with commands.shore(program.resolve(), Path(old)) as shore:
                    sent = shore.publish(Path(new))
                costs = f"{sent['core_seconds']:.0f} core seconds"
                print(f"{form}, {program}: {sent['delta_bytes'] / 1e6:.1f} MB, {costs}", flush=True)
