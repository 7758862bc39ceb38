"""Prints the least seconds that any protocol needs for 45 MB on links, for each positions file.

A linear programme shares out every radio's time among its links, so that the least cut between shore and
any boat is as wide as it can be. By Edmonds' theorem, that width is the best rate for a broadcast.
Cuts are added as they are found.
"""

import sys

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import breadth_first_order, maximum_flow

ONE_COPY_S = 238.4
SCALE = 1_000_000


def best_rate(path: str) -> float:
    places = np.loadtxt(path, delimiter=",", skiprows=1, usecols=(1, 2))
    count = len(places)
    near = (np.linalg.norm(places[:, None] - places, axis=2) <= 1) & ~np.eye(count, dtype=bool)
    sender, receiver = np.nonzero(near)
    pair = np.minimum(sender, receiver) * count + np.maximum(sender, receiver)
    radios = [np.append(end == it, 0) for end in (sender, receiver, pair) for it in np.unique(end)]
    cuts = [np.arange(count) == boat for boat in range(1, count)]
    while True:
        rows = radios + [np.append(-1.0 * (~far[sender] & far[receiver]), 1) for far in cuts]
        limits = [1] * len(radios) + [0] * len(cuts)
        *shares, rate = linprog([0] * len(sender) + [-1], csr_matrix(rows), limits).x
        graph = csr_matrix(((np.array(shares) * SCALE).astype("int32"), (sender, receiver)), (count, count))
        found = {}
        for boat in range(1, count):
            flow = maximum_flow(graph, 0, boat)
            if flow.flow_value < 0.995 * rate * SCALE:
                far = breadth_first_order((graph - flow.flow > 0).T, boat, return_predecessors=False)
                found[frozenset(far)] = np.isin(np.arange(count), far)
        if not found:
            return rate
        cuts += found.values()


for path in sys.argv[1:]:
    print(path, round(ONE_COPY_S / best_rate(path)), flush=True)
