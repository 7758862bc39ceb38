"""Wrote `forms/`: the same few weights in each format and layout, with the formats' own libraries."""

import os
from pathlib import Path
from typing import Any

import gguf
import onnx
import torch
from onnx import helper, numpy_helper
from safetensors.torch import save_file


class Trap:
    """Makes a folder if its pickle is ever run."""

    def __reduce__(self) -> tuple[Any, ...]:
        return os.mkdir, ("the-pickle-ran",)


def save_gguf(path: str, kind: gguf.GGMLQuantizationType) -> None:
    writer = gguf.GGUFWriter(path, "test")
    writer.add_token_list(["auk", "brant"])
    writer.add_custom_alignment(64)
    for name, tensor in weights.items():
        writer.add_tensor(name, gguf.quants.quantize(tensor.numpy(), kind), raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


Path("forms").mkdir(exist_ok=True)
os.chdir("forms")
torch.manual_seed(0)
layers = torch.nn.Sequential(torch.nn.Linear(32, 6, bias=False), torch.nn.Linear(32, 4, bias=False))
weights = layers.state_dict()
first, second = weights.values()

save_file(weights, "plain.safetensors")
torch.save(weights, "state.pt")
torch.save(layers, "module.pth", pickle_protocol=4)
torch.save(weights, "old.bin", _use_new_zipfile_serialization=False)
torch.save({"step": 2**40, "loss": 0.5, "model": weights, "tied": first, "trap": Trap()}, "checkpoint.ckpt")
torch.save(dict(zip(weights, torch.cat([first, second]).split([6, 4]), strict=True)), "views.pt")
torch.save({name: tensor.bfloat16().T.contiguous().T for name, tensor in weights.items()}, "strided.pt")
save_gguf("f16.gguf", gguf.GGMLQuantizationType.F16)
save_gguf("q8.gguf", gguf.GGMLQuantizationType.Q8_0)
transposed = [numpy_helper.from_array(it.T.numpy(), f"onnx::MatMul_{len(it)}") for it in [second, first]]
onnx.save(helper.make_model(helper.make_graph([], "main", [], [], transposed)), "exported.onnx")
