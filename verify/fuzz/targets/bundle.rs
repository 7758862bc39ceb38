#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("bundle", driftnet_fuzz::bundle::seeds()), |input: &[u8]| {
    driftnet_fuzz::bundle::run(input)
});
