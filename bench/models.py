"""Large model files made from a real detector's tensors, and synthetic changes to them."""

import importlib.metadata
import itertools

import numpy as np
import onnx
import safetensors.numpy
from onnx import helper, numpy_helper

DETECTOR = "rapidocr_onnxruntime/models/ch_PP-OCRv4_det_infer.onnx"


def with_noise(tensor, share, rng):
    """Each weight moves by about `share` of its own size."""
    return (tensor * rng.normal(1, share, tensor.shape)).astype(tensor.dtype)


def with_even_noise(tensor, share, rng):
    """Each weight moves by about `share` of its tensor's spread, so small ones change more."""
    return (tensor + rng.normal(0, share * tensor.std(dtype=float), tensor.shape)).astype(tensor.dtype)


def layers(prefix, size, seed):
    """The detector's weights again and again, each time stirred so that no bytes repeat."""
    graph = onnx.load(importlib.metadata.distribution("rapidocr-onnxruntime").locate_file(DETECTOR)).graph
    constants = [
        numpy_helper.to_array(node.attribute[0].t) for node in graph.node if node.op_type == "Constant"
    ]
    weights = [tensor for tensor in constants if tensor.dtype == np.float32 and tensor.size > 1]
    rng, tensors = np.random.default_rng(seed), {}
    for number, tensor in enumerate(itertools.cycle(weights)):
        tensors[f"{prefix}.{number:06}"] = with_even_noise(tensor, 0.1, rng)
        size -= tensor.nbytes
        if size <= 0:
            return tensors


def base(size):
    return layers("layer", size, seed=1)


def tuned(tensors, noise, share):
    """The last `share` of the bytes have moved a little."""
    rng, changed = np.random.default_rng(2), dict(tensors)
    left = share * sum(tensor.nbytes for tensor in tensors.values())
    for name, tensor in reversed(tensors.items()):
        if left > 0:
            changed[name] = noise(tensor, rng=rng)
            left -= tensor.nbytes
    return changed


def inserted(tensors, _noise):
    """New layers near the start, 1% of the whole."""
    size = sum(tensor.nbytes for tensor in tensors.values()) // 100
    return dict(sorted((tensors | layers("layer.000010", size, seed=3)).items()))


def save_onnx(tensors, path):
    initializers = [numpy_helper.from_array(tensor, name) for name, tensor in tensors.items()]
    onnx.save(helper.make_model(helper.make_graph([], "detector", [], [], initializers)), path)


NOISES = {"relative": with_noise, "even": with_even_noise}
CASES = {
    "last-7%-tuned": lambda tensors, noise: tuned(tensors, noise, 0.07),
    "all-tuned": lambda tensors, noise: tuned(tensors, noise, 1),
    "1%-inserted": inserted,
}
FORMATS = {"onnx": save_onnx, "safetensors": safetensors.numpy.save_file}
