# How `fit` rounds, and how it meets a budget

Each figure is one run. KL is the divergence of the fitted model's answers from the trained model's. Only detr, sst2 and ner were looked at while choosing.

## The first version missed its target

It followed the earlier study: a step in proportion to the geometric mean of a tensor's change and its size, stretched so that the change keeps its length, and four rounds of feeding back
the error along the change's top singular vectors. sst2 then kept 99.25% of its answers in 16.7 MB, for a target of 99.5%. The study had 99.8%, but it differed in two ways.
It rounded the new head, which here is sent exactly and leaves 1.74 bits for the rest. It also judged on product reviews, and our quotations are probably nearer to neutral.

Rounding every weight again adds nearly as much new error as it removes. Rounding the weights of a row *in turn*, each making up for the error so far, has no such floor and takes one pass.
That is GPTQ's feedback, with the change's own singular vectors in place of calibration data.

| KL (and same answers, or mAP for a true .742) | sst2, 16.7 MB | detr, 3 MB | ner, 8 MB |
|---|---|---|---|
| No feedback | | .054 (.568) | |
| Four rounds, one direction in 12 | .0013 (99.25%) | .0071 (.735) | |
| The same, on both sides of the matrix | | .011 (.715) | |
| In turn, one direction in 12 | .0011 (99.45%) | .0043 (.731) | .0065 |
| **In turn, one in 4** | **.0007 (99.55%)** | **.0037 (.738)** | **.0047** |
| That, with no stretch | .0014 | .0086 (.717) | .018 |
| With no stretch, and rounding at 0.5 in place of 0.6 | .0013 | | .019 |
| With no stretch, and four times the feedback | | .0097 | .017 |
| With steps that grow as the fourth root of a tensor's size | .0010 (99.45%) | | .0046 |
| And as its square root | .0011 (99.60%) | | |

One answer in sst2 is 0.05%, so the choice went by KL, and not by the last row's share. The target is met with no margin. Commit 138eccc2 has the four rounds, and 23300ac6 has the other variants.

Wrong guesses:

- ONNX stores a `MatMul`'s weights transposed, so feedback on both sides should have helped there. On sst2 as ONNX in 7 MB, KL was .022 with none, .0061 on one side and .0057 on both, for half as much time again.
- Good feedback should have made the stretch needless. It is still worth a factor of 2 to 4.
- Feedback should help after low-rank factors too. What they leave is noise, and steering it only made the error larger, so it is off there.

## Drift

Stretching by 2 would add all the error that rounding removes, so the stretch is capped at 1.5. On random changes at one and two bits, the error has settled by the tenth release, and a test holds it to that.
At half a bit it went on growing for about 17 releases with the four rounds, and feedback in turn leaves a larger error there than the change itself. That is why `fit` warns below one bit.

## Meeting the budget

`fit` packs the real delta with `publish`'s own code, so it cannot exceed the budget. Samples give the first guess, and each further attempt costs a pass over the model.
The first controller corrected the *allowance* that it gave the samples. At a third of a bit it ended with no weight moved: samples are not steered, so they called a step free that really cost 0.4 bits,
and no allowance led to a coarser one. It now corrects the coarseness itself.

A budget of time first went by the middle of the forecast, which is late half the time. It now goes by the upper end once the fleet has had a release, and so does `publish`'s warning.
With no history the range must cover fleets of every shape, so the middle stays. On a 2 Mbps channel that makes 15 minutes 49.5 MB.

## What came out later

The warning's limit on the error began as a guess of 3% of the weights. Two held-out pairs passed it at 2.4% and 2.9%, though they kept only 98.4% and 88% of their answers. It is now 2%, so that one number
has seen the held-out pairs.

An independent check found two faults. One weight that moved by 1,000 set the step for its whole tensor, so the other weights lost their tuning, and it also hid their error in the report. Sums now leave out such outliers.
And a long vector of variances came out with five negative weights, so a tensor with none now gains none.
The figures were measured before these two fixes. After them, the fitted files of detr, large, sst2, topics and smol had the same bytes.
