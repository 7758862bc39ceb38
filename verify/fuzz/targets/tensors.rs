#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("tensors", driftnet_fuzz::tensors::seeds()), |input: &[u8]| {
    driftnet_fuzz::tensors::run(input)
});
