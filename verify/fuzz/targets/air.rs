#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("air", driftnet_fuzz::air::seeds()), |input: &[u8]| {
    driftnet_fuzz::air::run(input)
});
