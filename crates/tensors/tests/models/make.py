"""Wrote the files beside it, with the formats' own libraries. Every byte of a tensor is its letter."""

from pathlib import Path

import numpy as np
import onnx
import safetensors.numpy
from onnx import helper, numpy_helper


def filled(letter, dtype, size=16):
    return np.frombuffer(letter.encode() * size, dtype)


def constant(name, array):
    return helper.make_node("Constant", [], [name], value=numpy_helper.from_array(array))


def model():
    branch = helper.make_graph([constant("d", filled("D", "i1"))], "branch", [], [])
    nodes = [constant("c", filled("C", "i8")), helper.make_node("If", ["x"], ["y"], then_branch=branch)]
    initializers = [
        helper.make_tensor("a", onnx.TensorProto.FLOAT, [4], filled("A", "f4")),
        numpy_helper.from_array(filled("B", "f2"), "b"),
    ]
    return helper.make_model(helper.make_graph(nodes, "main", [], [], initializers))


Path("external.data").unlink(missing_ok=True)
onnx.save(model(), "inline.onnx")
outside = {"location": "external.data", "size_threshold": 0, "convert_attribute": True}
onnx.save(model(), "external.onnx", save_as_external_data=True, **outside)

old = {"a": filled("A", "f4"), "b": filled("B", "f2"), "c": filled("C", "i8"), "d": filled("D", "i1")}
safetensors.numpy.save_file(old, "old.safetensors")
new = {"0": filled("N", "f4"), "a": filled("X", "f4"), "was-b": filled("Y", "f2"), "c": filled("Z", "i8", 32)}
safetensors.numpy.save_file(new, "new.safetensors")
