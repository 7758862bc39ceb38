#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("statements", driftnet_fuzz::statements::seeds()), |input: &[u8]| {
    driftnet_fuzz::statements::run(input)
});
