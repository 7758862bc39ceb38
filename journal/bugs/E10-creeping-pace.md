# E10: the cached pace crept to half speed

Each schedule added its slack to a cached pace that had it already. It was mended with [D11](D11-false-pace.md), which has the figures and the cost. The test is `however_many_follow_each_other`.
