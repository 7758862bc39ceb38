#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("history", driftnet_fuzz::history::seeds()), |input: &[u8]| {
    driftnet_fuzz::history::run(input)
});
