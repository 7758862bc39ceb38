"""Wrote the TFLite files. Of those in `kinds/`, one ends in its weights, and the other in its graph."""

import struct
from collections.abc import Callable
from pathlib import Path

import flatbuffers
import tflite


def list_of(builder: flatbuffers.Builder, table: int) -> int:
    builder.StartVector(4, 1, 4)
    builder.PrependUOffsetTRelative(table)
    return int(builder.EndVector())


def weights(builder: flatbuffers.Builder, content: bytes = bytes(range(64))) -> int:
    data = builder.CreateByteVector(content)
    tflite.BufferStart(builder)
    tflite.BufferAddData(builder, data)
    return list_of(builder, tflite.BufferEnd(builder))


def graph(builder: flatbuffers.Builder, kind: int = tflite.TensorType.INT8) -> int:
    tflite.TensorStart(builder)
    tflite.TensorAddType(builder, kind)
    tensors = list_of(builder, tflite.TensorEnd(builder))
    tflite.SubGraphStart(builder)
    tflite.SubGraphAddTensors(builder, tensors)
    return list_of(builder, tflite.SubGraphEnd(builder))


def write(path: str, builder: flatbuffers.Builder, buffers: int, graphs: int) -> None:
    tflite.ModelStart(builder)
    tflite.ModelAddBuffers(builder, buffers)
    tflite.ModelAddSubgraphs(builder, graphs)
    builder.Finish(tflite.ModelEnd(builder), b"TFL3")
    Path(path).write_bytes(builder.Output())


PARTS: list[Callable[[flatbuffers.Builder], int]] = [weights, graph]
for order in [PARTS, PARTS[::-1]]:
    builder = flatbuffers.Builder()
    parts = {part: part(builder) for part in order}
    write(f"kinds/sound-{order[0].__name__}-last.tflite", builder, parts[weights], parts[graph])

builder = flatbuffers.Builder()
floats = weights(builder, struct.pack("<256f", *(at / 999 for at in range(1, 257))))
write("floats.tflite", builder, floats, graph(builder, tflite.TensorType.FLOAT32))
