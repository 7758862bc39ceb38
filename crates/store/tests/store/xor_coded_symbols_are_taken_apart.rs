use crate::common::*;
use driftnet_release::*;
use driftnet_store::*;

/// Symbols of chunk 0 XORed with those of chunk 1, as a boat that holds chunk 1 sees them.
fn xor_coded(provider: &Boat, numbers: std::ops::Range<u16>) -> Vec<Symbol> {
    let job = Job::Encode(chunk(&SECOND, Part::Delta, 0), XorSet::from_iter([1]), numbers);
    let Done::Encode(_, Ok(symbols)) = provider.store.run(job) else { panic!("both chunks are here") };
    symbols.iter().map(|symbol| Symbol::clone(symbol)).collect()
}

fn provider_and_listener() -> (Boat, Boat) {
    let (provider, listener) = (Boat::new(), Boat::new());
    provider.run_all(download(&SECOND));
    listener.run_all([Job::SaveRecords(SECOND.records.clone()), receive(&SECOND, Part::Delta, 1)]);
    (provider, listener)
}

#[test]
fn a_chunk_is_decoded_from_plain_and_xor_coded_symbols_together() {
    let (provider, mut listener) = provider_and_listener();
    let code = SECOND.release.layout(Part::Delta).code(0);
    let mut symbols = code.encode(&SECOND.chunks[0].bytes, 0..10);
    symbols.extend(xor_coded(&provider, 30..20 + code.needed()));
    listener.run_all([Job::Assemble(chunk(&SECOND, Part::Delta, 0), symbols)]);
    assert_eq!(listener.restart().deltas[0].1, BitSet::from_iter([0, 1]));
}

#[test]
fn a_corrupt_xor_operand_is_named_and_never_used() {
    let (provider, listener) = provider_and_listener();
    let symbols = xor_coded(&provider, 0..SECOND.release.layout(Part::Delta).code(0).needed());
    let jobs = [
        (&provider, Job::Encode(chunk(&SECOND, Part::Delta, 0), XorSet::from_iter([1]), 0..1)),
        (&listener, Job::Assemble(chunk(&SECOND, Part::Delta, 0), symbols)),
    ];
    for (boat, job) in jobs {
        boat.corrupt(chunk_file(&SECOND.release, Part::Delta, 1), 5);
        assert_eq!(boat.lacks(job), Lacks::Delta(BitSet::from_iter([1])));
    }
}
