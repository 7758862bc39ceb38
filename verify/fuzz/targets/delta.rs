#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("delta", driftnet_fuzz::delta::seeds()), |input: &[u8]| {
    driftnet_fuzz::delta::run(input)
});
