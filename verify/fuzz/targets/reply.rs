#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("reply", driftnet_fuzz::reply::seeds()), |input: &[u8]| {
    driftnet_fuzz::reply::run(input)
});
