#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("text", driftnet_fuzz::text::seeds()), |input: &[u8]| {
    driftnet_fuzz::text::run(input)
});
