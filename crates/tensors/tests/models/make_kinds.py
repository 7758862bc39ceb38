"""Wrote `kinds/`: a sound tensor and one of NaN, in each type, with the formats' own libraries."""

import os
from pathlib import Path

import gguf
import ml_dtypes
import numpy as np
import torch
from gguf import GGMLQuantizationType as Type
from safetensors.torch import save_file


class Layer(torch.jit.ScriptModule):
    """Its code is given as text, so that the saved file names no path."""

    def __init__(self, weights: torch.Tensor) -> None:
        super().__init__()
        self.weights = torch.nn.Parameter(weights)
        self.define("def forward(self, x):\n    return x @ self.weights\n")


def save_gguf(path: str, data: np.ndarray, kind: Type, order: gguf.GGUFEndian) -> None:
    writer = gguf.GGUFWriter(path, "test", endianess=order)
    writer.add_custom_alignment(1)
    writer.add_tensor("w", data, raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def blocks_of_nan(kind: Type) -> np.ndarray | None:
    """Puts a 16-bit NaN at each place in turn, until the library reads the blocks as all NaN."""
    size = gguf.GGML_QUANT_SIZES[kind][1]
    for place in range(1, size, 2):
        blocks = np.zeros((2, size), np.uint8)
        blocks[:, place] = 0x7E
        try:
            if np.isnan(gguf.quants.dequantize(blocks, kind)).all():
                return blocks
        except NotImplementedError:
            break
    return None


Path("kinds").mkdir(exist_ok=True)
os.chdir("kinds")
for kind, (numbers, size) in gguf.GGML_QUANT_SIZES.items():
    # The library and ggml disagree on the size of Q8_1, which no model is saved in.
    if numbers > 1 and kind != Type.Q8_1:
        save_gguf(f"sound-{kind.name}.gguf", np.ones((2, size), np.uint8), kind, gguf.GGUFEndian.LITTLE)
        if (blocks := blocks_of_nan(kind)) is not None:
            save_gguf(f"nan-{kind.name}.gguf", blocks, kind, gguf.GGUFEndian.LITTLE)

record = [("id", "<i8"), ("box", "<f4", (4,))]
others = {"bfloat16": ml_dtypes.bfloat16, "text": "<U3", "times": "<M8[ns]", "records": record}
for name, dtype in others.items():
    np.save(f"sound-{name}.npy", np.zeros((2, 3), dtype))

for state, value in [("sound", 0.5), ("nan", float("nan"))]:
    weights = torch.full((2, 3), value)
    np.save(f"{state}-big-endian.npy", weights.numpy().astype(">f4"))
    np.save(f"{state}-complex.npy", weights.numpy().astype("<c8"))
    save_gguf(f"{state}-big-endian.gguf", weights.numpy().copy(), Type.F32, gguf.GGUFEndian.BIG)
    save_file({"w": weights.cfloat()}, f"{state}-complex.safetensors")
    for name in ["float8_e4m3fn", "float8_e5m2", "complex128"]:
        torch.save({"w": weights.to(getattr(torch, name))}, f"{state}-{name}.pt")
    for protocol in [2, 4]:
        path = f"{state}-old-{protocol}.pt"
        torch.save({"w": weights}, path, pickle_protocol=protocol, _use_new_zipfile_serialization=False)
    torch.jit.freeze(Layer(weights).eval()).save(f"{state}-frozen.pt")
