use bytes::Bytes;
use driftnet_lab::{history::Happening, witness::Codewords};
use driftnet_node::{
    Frame,
    wire::{Body, ChunkId, stream_id},
};
use driftnet_release::{BoatId, Charter, Direct, Generation, Half, Index, MemoryModel, Part, Secret, Symbol};

#[test]
fn only_the_true_symbol_passes() {
    let block = Bytes::from_iter((0..10_000).map(|n| (n % 251) as u8));
    let factory = Index::of(&MemoryModel::single("model.bin", vec![block.clone()]), &Direct).unwrap().model();
    let (root, release, rollout) =
        (Secret::from_seed([1; 32]), Secret::from_seed([2; 32]), Secret::from_seed([3; 32]));
    let charter = Charter {
        root: root.public(),
        release: release.public(),
        rollout: rollout.public(),
        factory,
        history: Charter::HISTORY,
    };
    let release = charter.sign(&root).unwrap().factory().clone();
    let mut codewords = Codewords::default();
    codewords.add(&release, Part::Model, [block.clone()]);

    let check = |part, number, symbol| {
        let chunk = ChunkId { stream: stream_id(release.id(), part), number };
        codewords.check(
            &mut Frame {
                radio: driftnet_node::RadioNumber::FIRST,
                sender: BoatId(1),
                generation: Generation::FOUNDING,
                body: Body::Symbol(chunk, symbol),
                is_floor: false,
            },
            &Direct,
        )
    };
    let repair = release.layout(Part::Model).code(0).encode(&block, 20..21).remove(0);
    let bad = Some(Happening::SentBad { version: 1 });
    assert_eq!(check(Part::Model, 0, repair.clone()), None);
    assert_eq!(check(Part::Model, 0, Symbol { number: 21, ..repair.clone() }), bad);
    let first = repair.only(Half::First).unwrap();
    assert_eq!(check(Part::Model, 0, first.clone()), None);
    assert_eq!(check(Part::Model, 0, Symbol { half: Some(Half::Second), ..first }), bad);
    assert_eq!(check(Part::Model, 1, repair.clone()), bad);
    assert_eq!(check(Part::Delta, 0, repair), Some(Happening::SentBad { version: 0 }));
}
