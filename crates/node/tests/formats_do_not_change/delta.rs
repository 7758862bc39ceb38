//! A release whose delta is written by hand from crates/store/README.md, with every kind of step.

use bytes::Bytes;
use driftnet_release::*;

use crate::fleet::{Fleet, Published, model};

fn floats(bits: [u32; 4]) -> Vec<u8> {
    bits.into_iter().flat_map(u32::to_le_bytes).collect()
}

pub fn fleet() -> Fleet {
    Fleet::new(model(&[("m", &floats([0x3f80_0000, 0x3e00_0000, 0xbf80_0000, 0x3d00_0000]))]))
}

pub fn second(fleet: &Fleet) -> Published {
    let tuned = floats([0x3f80_0001, 0x3dff_ffff, 0xbf80_012c, 0x3cff_fffe]);
    let new = [&[0, 0, 0, 0x3e][..], b"ok", &tuned, &[0x11, 0x22, 0x33, 0x44]].concat();
    let recipe = [
        &[4][..],          // four steps:
        &[1, 4, 4],        // copy from 4, 4 bytes
        &[0, 2],           // 2 literals
        &[2, 1, 0, 16, 2], // differences from 0, 16 bytes, 4 wide
        &[2, 0, 4, 1],     // numbers, 4 bytes, 2 wide
        &[0],              // the literals are raw:
        b"ok",
        &[3, 1, 2, 0x58, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0], // -2, -1, 1 and 300, in order of exponent
        &[0x11, 0x33, 0x22, 0x44],
    ]
    .concat();
    let head = [
        &[1, 1, 1, b'm', 26, 0][..], // new files: one, "m", 26 bytes, not executable
        &[1, 1],                     // one block, which changed
        &Hash::of(&new).0,
        &[recipe.len() as u8],
    ]
    .concat();
    let bytes = Bytes::from([&[1, head.len() as u8, 0, 0, 0][..], &head, &recipe].concat());

    let (model, hash) = (model(&[("m", &new)]), Hash::of(&bytes));
    let cut = Cut { chunk_size: 64_000, expansion: 2 };
    let (release, record) = fleet.sign(&Manifest {
        version: Version(2),
        epoch: Epoch::FIRST,
        description: Default::default(),
        model: Index::of(&model, &Direct).unwrap().model(),
        delta: Some(Delta {
            base: fleet.factory.release.id(),
            len: bytes.len() as u64,
            cut,
            chunks: vec![hash],
        }),
    });
    let chunks = vec![Chunk::verify(bytes, hash, &Direct).unwrap()];
    Published { release, model, records: vec![record], chunks }
}
