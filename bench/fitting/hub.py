"""Public models from the Hugging Face hub."""

from pathlib import Path
from typing import Any

import torch
from huggingface_hub import hf_hub_download

DISTILBERT = "distilbert/distilbert-base-uncased"
SST2 = "distilbert/distilbert-base-uncased-finetuned-sst-2-english"


def weights(name: str) -> Path:
    return Path(hf_hub_download(name, "model.safetensors"))


def export(name: str, head: Any, folder: Path) -> Path:
    """Writes a text model as ONNX."""
    torch.manual_seed(0)
    model = head.from_pretrained(name, attn_implementation="eager", return_dict=False).eval()
    tokens, names, path = torch.ones(2, 8, dtype=torch.long), ["ids", "mask"], folder / "model.onnx"
    folder.mkdir(exist_ok=True)
    axes = {name: {0: "sentence", 1: "token"} for name in names}
    torch.onnx.export(
        model, (tokens, tokens.tril(4)), path, input_names=names, dynamic_axes=axes, dynamo=False
    )
    return path
