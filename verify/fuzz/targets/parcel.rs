#![no_main]

libfuzzer_sys::fuzz_target!(init: driftnet_fuzz::sow("parcel", driftnet_fuzz::parcel::seeds()), |input: &[u8]| {
    driftnet_fuzz::parcel::run(input)
});
