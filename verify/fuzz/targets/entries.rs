#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("entries", driftnet_fuzz::entries::seeds()), |input: &[u8]| {
    driftnet_fuzz::entries::run(input)
});
