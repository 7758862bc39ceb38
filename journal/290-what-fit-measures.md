# What `fit` checks and measures

An independent check made `fit` write a model that gave only NaN while it reported 0.12%, and elsewhere report 0.03% for 17% (bugs 18.1 to 18.3). Its figures came from the buffers that it was about
to write, and nothing ever looked at the files.

## Reading back

`read_back` parses the written files anew. It goes by every description of a tensor, and not by the list without overlaps that pairing uses, since the stale offsets were in just the description that
this list drops. Each tensor must have its trained bytes, or lie in a fitted tensor where it did. Within a fitted tensor, each weight that may not be rounded must have its trained bits. The errors are
summed in the same pass, and the rounding code reports none.

The check shares our parsers, so it cannot see what they misread. The fixtures from the real libraries are for that.

## Which error

| Choice | Verdict |
|---|---|
| All squared errors over all squared weights | The old figure. A few large numbers decide it. |
| A tensor's error over only the weights that moved | The old divisor. A user cannot reproduce it from the two models, and it overstates where much is frozen. |
| **A tensor's distance over its trained size** | Chosen. It is one line of NumPy. Huge outliers are left out of the size, which can only raise the figure. |
| The worst tensor as the overall figure | It says nothing of the rest. |
| **The root mean square of the shares, by count of weights** | Chosen, with a separate warning for the worst tensor, since a small one hardly moves the mean. |

DistilBERT and its SST-2 fine-tune, at a budget of 16.7 MB, once each on a very busy computer:

| | Delta | Overall error | Worst tensor | Processor time |
|---|---|---|---|---|
| 0.2.0 | 16.59 MB | 1.22% | 1.87% | 46 s |
| With these changes | 16.64 MB | 1.09% | 1.50% | 73 s |

The limit of 5% for one tensor is a guess. It is about three times the worst of that one model, which is known to score well. The other models of the results were not fitted again, and this one was
not scored again. The extra time has not been split between the reading back, the measuring of the exact delta, and the search for identical tensors.

## Seen on the way

A change of low rank whose factors do not fit the budget is rounded with steering. At 0.3 bits a weight, one such tensor ended 13% from its trained weights, though it had moved only 5%. The figure is
true, and `fit` warns at that size, but leaving the tensor as the base has it would be nearer. That was not changed.
