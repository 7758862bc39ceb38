//! A model's file as `publish` reads it, as ONNX, as safetensors, as TensorFlow's index and with no ending.
//! Whatever is made of it, the delta is exact.

use driftnet_release::{Direct, Index, MemoryModel, ModelFile, ModelSource, Patch};

use crate::{FLEET, fleet::Published};

const EXTERNAL: &[u8] = include_bytes!("../../../crates/tensors/tests/models/external.data");

pub fn run(input: &[u8]) {
    let bytes = [EXTERNAL, input, EXTERNAL, EXTERNAL, input, input, input].concat();
    let lengths = [
        ("external.data", EXTERNAL.len()),
        ("model", input.len()),
        ("model.bin", EXTERNAL.len()),
        ("model.data-00000-of-00001", EXTERNAL.len()),
        ("model.index", input.len()),
        ("model.onnx", input.len()),
        ("model.safetensors", input.len()),
    ];
    let files =
        lengths.map(|(path, len)| ModelFile { path: path.into(), len: len as u64, executable: false });
    let model = MemoryModel { files: files.into(), blocks: vec![bytes.into()] };
    driftnet_tensors::inspect(&model);
    driftnet_tensors::doubts(&model, &model).unwrap();
    driftnet_tensors::doubts(&FLEET.factory.model, &model).unwrap();
    driftnet_tensors::hints(&model, &model);
    ensure_exact(&FLEET.factory, model);
}

/// Makes a delta with whatever the two models say of their tensors, and follows it. The models are of one block.
pub(crate) fn ensure_exact(base: &Published, model: MemoryModel) -> Published {
    let (hints, _) = driftnet_tensors::hints(&base.model, &model);
    let next = FLEET.publish_with(base, model, &hints);
    let index = Index::of(&base.model, &Direct).unwrap();
    let chunk = |number| next.chunks.get(usize::from(number)).cloned();
    let block = Patch::open(&next.release, &index, chunk, &Direct)
        .unwrap()
        .block(0, |range| base.model.read(range).ok());
    assert_eq!(block.unwrap().bytes, next.model.blocks[0]);
    next
}

pub fn seeds() -> Vec<Vec<u8>> {
    let models = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/tensors/tests/models");
    ["inline.onnx", "external.onnx", "new.safetensors", "pairs/best.xml", "pairs/variables.index"]
        .map(|name| std::fs::read(models.join(name)).unwrap())
        .into()
}
