#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("web", driftnet_fuzz::web::seeds()), |input: &[u8]| {
    driftnet_fuzz::web::run(input)
});
