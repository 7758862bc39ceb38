#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("forms", driftnet_fuzz::forms::seeds()), |input: &[u8]| {
    driftnet_fuzz::forms::run(input)
});
