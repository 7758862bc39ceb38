#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("disk", driftnet_fuzz::disk::seeds()), |input: &[u8]| {
    driftnet_fuzz::disk::run(input)
});
