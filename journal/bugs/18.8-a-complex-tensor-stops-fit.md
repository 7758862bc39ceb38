# A complex tensor stopped `fit` and `publish`

**Found by.** An independent check of the clients and connectors.

**How it showed.** With a `C64` table in a safetensors file, `fit` failed with "invalid data". If the table grew, `publish` failed too.

**Cause.** Each parser gave a width and a float format apart. `C64` had a width of eight and the format of fp32, so its view had half its numbers.
ONNX's complex numbers counted as fp32, and would have been rounded.

**Fix.** One type, `Kind`, holds both, and only a plain little-endian float has a precision. A way of coding a tensor that cannot be read is passed
over, so a wrong hint costs only bytes.

**Test.** `a_complex_tensor_is_never_rounded_and_may_grow` and `a_hint_that_leads_outside_the_base_costs_only_bytes`.

**Cost.** A complex tensor in ONNX is sent exactly.
