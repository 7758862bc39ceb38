#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("gate", driftnet_fuzz::gate::seeds()), |input: &[u8]| {
    driftnet_fuzz::gate::run(input)
});
