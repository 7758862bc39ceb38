#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("probe", driftnet_fuzz::probe::seeds()), |input: &[u8]| {
    driftnet_fuzz::probe::run(input)
});
