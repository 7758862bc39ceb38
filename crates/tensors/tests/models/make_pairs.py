"""Writes the small models in `pairs/`. In each, one file describes the tensors that another holds.

Run it in this folder, with `openvino` and `tensorflow-cpu` installed.
"""

from pathlib import Path

import numpy as np
import openvino as ov
import openvino.opset13 as ops
import tensorflow as tf

weights = np.random.default_rng(1).normal(0, 0.05, (2, 16, 16)).astype(np.float32)
Path("pairs").mkdir(exist_ok=True)

picture = ops.parameter([1, 16], np.float32)
hidden = ops.matmul(picture, ops.constant(weights[0], name="first"), False, False)
scores = ops.matmul(hidden, ops.constant(weights[1], name="second"), False, False)
ov.save_model(ov.Model([scores], [picture]), "pairs/best.xml", compress_to_fp16=False)

layers = tf.train.Checkpoint(first=tf.Variable(weights[0]), second=tf.Variable(weights[1]))
layers.write("pairs/variables")
