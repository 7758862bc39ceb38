"""Wrote the TFLite files in `kinds/`. One ends in its weights, and the other in its graph."""

from pathlib import Path

import flatbuffers
import tflite


def list_of(builder: flatbuffers.Builder, table: int) -> int:
    builder.StartVector(4, 1, 4)
    builder.PrependUOffsetTRelative(table)
    return int(builder.EndVector())


def weights(builder: flatbuffers.Builder) -> int:
    data = builder.CreateByteVector(bytes(range(64)))
    tflite.BufferStart(builder)
    tflite.BufferAddData(builder, data)
    return list_of(builder, tflite.BufferEnd(builder))


def graph(builder: flatbuffers.Builder) -> int:
    tflite.TensorStart(builder)
    tflite.TensorAddType(builder, tflite.TensorType.INT8)
    tensors = list_of(builder, tflite.TensorEnd(builder))
    tflite.SubGraphStart(builder)
    tflite.SubGraphAddTensors(builder, tensors)
    return list_of(builder, tflite.SubGraphEnd(builder))


for order in [(weights, graph), (graph, weights)]:
    builder = flatbuffers.Builder()
    parts = {part: part(builder) for part in order}
    tflite.ModelStart(builder)
    tflite.ModelAddBuffers(builder, parts[weights])
    tflite.ModelAddSubgraphs(builder, parts[graph])
    builder.Finish(tflite.ModelEnd(builder), b"TFL3")
    Path(f"kinds/sound-{order[0].__name__}-last.tflite").write_bytes(builder.Output())
