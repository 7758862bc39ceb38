#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("control", driftnet_fuzz::control::seeds()), |input: &[u8]| {
    driftnet_fuzz::control::run(input)
});
