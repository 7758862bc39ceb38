//! Moves 16-bit floats from `int32_data`, where each is a varint, to `raw_data`, where each has a fixed place.
//! ONNX's converter to float16 writes the former, and every runtime reads both.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use driftnet_release::{ModelSource, Width, widen};
use prost::encoding::{
    DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint, skip_field,
};

use crate::{Edit, Parsed, Tensor, place_of};

const RAW_DATA: u32 = 9;

/// `None` if the file has no such floats. `tensors` are those that it describes.
pub(crate) fn edit<'a>(
    model: &dyn ModelSource,
    file: Range<u64>,
    tensors: impl Iterator<Item = &'a Tensor>,
) -> Parsed<Option<Edit>> {
    let lists = tensors.filter(|tensor| tensor.varints.is_some() && tensor.precision().is_some());
    let starts: BTreeSet<_> = lists.map(|tensor| tensor.range.start).collect();
    if starts.is_empty() {
        return Ok(None);
    }
    let pieces = rewrite(&model.read(file.clone())?, file.start, &starts)?;
    Ok(Some(Edit { range: file, bytes: pieces.concat().into() }))
}

/// Gives the message that begins at `start` in pieces, with the lists that begin at `lists` rewritten.
/// Each message around such a list gets a new length.
fn rewrite(message: &Bytes, start: u64, lists: &BTreeSet<u64>) -> Parsed<Vec<Bytes>> {
    let (mut pieces, mut rest) = (Vec::new(), &message[..]);
    while !rest.is_empty() {
        let from_key = rest;
        let (tag, wire) = decode_key(&mut rest)?;
        let from_length = rest;
        skip_field(wire, tag, &mut rest, DecodeContext::default())?;
        let mut value = &from_length[..from_length.len() - rest.len()];
        if wire == WireType::LengthDelimited {
            decode_varint(&mut value)?;
        }
        let place = place_of(value, message, start);
        let (tag, value) = match lists.range(place.clone()).next() {
            None => {
                pieces.push(message.slice_ref(&from_key[..from_key.len() - rest.len()]));
                continue;
            }
            Some(&list) if list == place.start => (RAW_DATA, vec![widen(value, Width::Two).into()]),
            Some(_) => (tag, rewrite(&message.slice_ref(value), place.start, lists)?),
        };
        let mut head = Vec::new();
        encode_key(tag, wire, &mut head);
        encode_varint(value.iter().map(|piece| piece.len() as u64).sum(), &mut head);
        pieces.push(head.into());
        pieces.extend(value);
    }
    Ok(pieces)
}
