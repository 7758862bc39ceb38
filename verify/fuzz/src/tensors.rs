//! A model's file as `publish` reads it, under each name that it knows. Whatever is made of it, the delta is exact.

use driftnet_release::{Direct, Index, MemoryModel, ModelFile, ModelSource, Patch};

use crate::FLEET;

const EXTERNAL: &[u8] = include_bytes!("../../../crates/tensors/tests/models/external.data");

pub fn run(input: &[u8]) {
    let bytes = [EXTERNAL, input, input].concat();
    let lengths =
        [("external.data", EXTERNAL.len()), ("model.onnx", input.len()), ("model.safetensors", input.len())];
    let files =
        lengths.map(|(path, len)| ModelFile { path: path.into(), len: len as u64, executable: false });
    let model = MemoryModel { files: files.into(), blocks: vec![bytes.into()] };
    let base = &FLEET.factory;
    driftnet_tensors::inspect(&model);
    driftnet_tensors::hints(&model, &model);
    let (hints, _) = driftnet_tensors::hints(&base.model, &model);

    let next = FLEET.publish_with(base, model, &hints);
    let index = Index::of(&base.model, &Direct).unwrap();
    let chunk = |number| next.chunks.get(usize::from(number)).cloned();
    let mut patch = Patch::open(&next.release, &index, chunk, &Direct).unwrap();
    assert_eq!(patch.block(0, |range| base.model.read(range).ok()).unwrap().bytes, next.model.blocks[0]);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let models = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/tensors/tests/models");
    ["inline.onnx", "external.onnx", "new.safetensors"]
        .map(|name| std::fs::read(models.join(name)).unwrap())
        .into()
}
