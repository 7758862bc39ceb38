"""Wrote the files of `kinds/` whose weights lie inside something else, with the formats' own libraries."""

import os

import gguf
import h5py
import numpy as np
import torch
import torch.package

os.chdir("kinds")
for state, value in [("sound", 0.5), ("nan", float("nan"))]:
    layer = torch.nn.Linear(3, 2)
    torch.nn.init.constant_(layer.weight, value)
    torch.nn.init.zeros_(layer.bias)
    torch.save(layer.state_dict(), f"{state}-old.pth.tar", _use_new_zipfile_serialization=False)

    tagged = layer.weight.detach()
    vars(tagged)["tag"] = 1
    torch.save({"w": tagged}, f"{state}-attribute.pt")

    with torch.package.PackageExporter(f"{state}-package.pt") as package:
        package.extern("**")
        package.save_pickle("model", "layer", layer)
        package.save_binary("model", "no-pickle", b"\x80\x02\xff")

    program = torch.export.export(layer, (torch.zeros(1, 3),))
    for node in program.graph.nodes:
        # It names the paths of the machine that made it.
        node.meta.pop("stack_trace", None)
    torch.export.save(program, f"{state}-export.pt2")

for version, size in [("earliest", 512), ("latest", 1024)]:
    with h5py.File(f"user-block-{size}.h5", "w", libver=version, userblock_size=size) as file:
        file["w"] = np.ones((2, 3), "f4")

writer = gguf.GGUFWriter("wide-Q8_1.gguf", "test")
writer.add_tensor("w", np.ones((24, 40), np.uint8), raw_dtype=gguf.GGMLQuantizationType.Q8_1)
writer.write_header_to_file()
writer.write_kv_data_to_file()
writer.write_tensors_to_file()
writer.close()
