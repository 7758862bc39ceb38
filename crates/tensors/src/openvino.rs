//! An OpenVINO model is a graph in XML, which gives the place of each constant in the `.bin` file of the same name.

use std::{collections::BTreeMap, io::BufRead, ops::Range, path::Path};

use driftnet_release::ModelSource;
use quick_xml::{
    Reader,
    events::{BytesStart, Event},
};

use crate::{FileReader, Parsed, Tensor, file_beside, float::Float, kind::Kind};

type Attributes = BTreeMap<String, String>;

/// Whether a file that begins so has the root `net`, and `layers` in it.
pub(super) fn begins(head: &[u8]) -> bool {
    let text = String::from_utf8_lossy(head);
    let mut tags = text.split('<').skip(1).filter(|tag| !tag.starts_with(['?', '!']));
    text.starts_with('<')
        && tags.next().is_some_and(|tag| tag.starts_with("net "))
        && tags.next().is_some_and(|tag| tag.starts_with("layers"))
}

pub(super) fn tensors(model: &dyn ModelSource, path: &str, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let constants = constants(FileReader::buffered(model, file))
        .map_err(|_| "it is an OpenVINO graph that is cut short, or is not valid XML")?;
    if constants.is_empty() {
        return Ok(Vec::new());
    }
    let name = format!("{}.bin", Path::new(path).file_stem().unwrap_or_default().display());
    let weights = file_beside(model, path, &name)?;
    let tensor = |(layer, data): (String, Attributes)| {
        let get = |key: &str| data.get(key).map_or("", String::as_str);
        let start: u64 = get("offset").parse()?;
        let (end, held) = (start.saturating_add(get("size").parse()?), weights.end - weights.start);
        if end > held {
            return Err(
                format!("it needs {end} bytes or more of {name:?}, which is cut short at {held}").into()
            );
        }
        let shape = get("shape").split(',').filter_map(|len| len.trim().parse().ok());
        Tensor::new(&layer, kind(get("element_type")), shape, &weights, start..end)
    };
    constants.into_iter().map(tensor).collect()
}

/// The name of each layer that has data in the other file, and what it says of that.
fn constants(xml: impl BufRead) -> Parsed<Vec<(String, Attributes)>> {
    let (mut reader, mut buffer) = (Reader::from_reader(xml), Vec::new());
    let (mut constants, mut layer) = (Vec::new(), None);
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Start(tag) if tag.name().0 == "layer" => {
                let mut about = attributes(&tag)?;
                layer = about.remove("name").filter(|_| about.get("type").is_some_and(|it| it == "Const"));
            }
            Event::Start(tag) | Event::Empty(tag) if tag.name().0 == "data" => {
                let data = Some(attributes(&tag)?).filter(|data| data.contains_key("offset"));
                constants.extend(layer.take().zip(data));
            }
            Event::End(tag) if tag.name().0 == "net" => return Ok(constants),
            Event::Eof => return Err("it has no end".into()),
            _ => {}
        }
        buffer.clear();
    }
}

fn attributes(tag: &BytesStart) -> Parsed<Attributes> {
    let pairs = tag.attributes().map(|pair| pair.map(|it| (it.key.0.to_owned(), it.value.into_owned())));
    Ok(pairs.collect::<Result<_, _>>()?)
}

fn kind(element: &str) -> Kind {
    match element {
        "f64" => Kind::float(Float::F64),
        "f32" => Kind::float(Float::F32),
        "f16" => Kind::float(Float::F16),
        "bf16" => Kind::float(Float::BF16),
        "f8e4m3" => Kind::float(Float::E4M3),
        "f8e5m2" => Kind::float(Float::E5M2),
        "i64" | "u64" => Kind::other(8),
        "i32" | "u32" => Kind::other(4),
        "i16" | "u16" => Kind::other(2),
        _ => Kind::BYTES,
    }
}
