#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("backhaul", driftnet_fuzz::backhaul::seeds()), |input: &[u8]| {
    driftnet_fuzz::backhaul::run(input)
});
