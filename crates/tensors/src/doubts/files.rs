//! A file that has become something else: empty, text, another format, or only the start of itself.

use std::io::{self, BufRead, Read, Seek};

use driftnet_release::BLOCK_SIZE;
use prost::encoding::{WireType, decode_key, decode_varint};
use serde::de::IgnoredAny;

use super::File;
use crate::{
    FileReader, extension,
    format::{Format, HEAD_SIZE, is_text},
    inspect::{is_an_error_page, is_named_like_weights},
    reader::read_up_to,
};

/// A smaller file is a note or a setting, which may well change its nature.
const LARGE: u64 = 1024;
/// A smaller file may be a marker, which says as much when it is empty.
const MARKER: u64 = 64;
/// A copy that is cut off mostly ends with a page of this size, and a whole file once in so many times.
const PAGE: u64 = 4096;
/// The endings under which a web page may be meant.
const PAGES: [&str; 13] =
    ["htm", "html", "in", "j2", "jinja", "jinja2", "md", "php", "template", "tmpl", "tpl", "vue", "xhtml"];
/// Those endings of weights that some text files have too.
const ALSO_TEXT: [&str; 5] = ["bin", "pb", "plan", "pth", "weights"];

pub(super) fn doubt(old: Option<&File>, new: &File) -> io::Result<Option<String>> {
    let head = read_up_to(new.model, &new.place, 0, HEAD_SIZE)?;
    let Some(old) = old else { return Ok(about_a_new_file(new.path, &head).map(str::to_owned)) };
    let old_head = read_up_to(old.model, &old.place, 0, HEAD_SIZE)?;
    let (was, is) = (old.len(), new.len());
    let [old_format, format] = [&old_head, &head].map(|head| Format::of_head(head));
    let is_a_page =
        |head: &[u8]| is_an_error_page(head) && !head.starts_with(b"<?xml") || is_a_stores_refusal(head);
    let was_binary = !is_text(&old_head) && was >= LARGE && !is_other_text(&old_head);
    Ok(Some(if is == 0 && was >= MARKER {
        format!("it is empty, and had {was} bytes in the base")
    } else if is_a_page(&head) && !is_a_page(&old_head) && !PAGES.contains(&extension(new.path).as_str()) {
        "it has become a web page, as a failed download leaves".to_owned()
    } else if is_whole_json(old, &old_head)? && !is_whole_json(new, &head)? {
        "it is cut short, or is not JSON as the base's is".to_owned()
    } else if !was_binary {
        return Ok(about_a_text((old, &old_head), (new, &head))?.map(str::to_owned));
    } else if is_text(&head) {
        "it is text, and the base's is not".to_owned()
    } else if old_format != format && ![old_format, format].iter().all(is_pytorch) {
        let [old, new] = [old_format, format].map(|it| it.map_or("unknown", Format::name));
        format!("its format is {new}, and in the base it is {old}")
    } else if format.is_none() && is_cut_short(old, new)? {
        format!("it seems to be cut short at {is} bytes, and had {was} in the base")
    } else {
        return Ok(None);
    }))
}

/// S3, Azure and Google's storage all refuse a download in this form.
fn is_a_stores_refusal(head: &[u8]) -> bool {
    let text = String::from_utf8_lossy(head);
    let mut tags = text.split('<').skip(1).filter(|tag| !tag.starts_with('?'));
    is_an_error_page(head) && tags.next().is_some_and(|root| root.starts_with("Error>"))
}

/// A text may well lose its last lines, but not half of one.
fn about_a_text(
    (old, old_head): (&File, &[u8]),
    (new, head): (&File, &[u8]),
) -> io::Result<Option<&'static str>> {
    if !is_text(old_head) || old_head.is_empty() || head.is_empty() {
        return Ok(None);
    }
    let ends_a_line = |file: &File, at: u64| {
        read_up_to(file.model, &file.place, at, 1).map(|byte| matches!(byte[..], [b'\n' | b'\r']))
    };
    let is_cut_in_a_line = || {
        let is_cut =
            ends_with_a_page(old, new) || is_the_start_of(old, new)? && !ends_a_line(old, new.len())?;
        io::Result::Ok(is_cut && !ends_a_line(new, new.len() - 1)?)
    };
    let has_shrunk = old.len() >= LARGE && new.len() < old.len();
    Ok(if head.iter().all(|&byte| byte == 0) {
        Some("it is zeros, as an unfinished download leaves")
    } else if Format::of_head(old_head).is_some() && Format::of_head(head).is_none() {
        Some("it no longer has the format of the base's")
    } else {
        (has_shrunk && (is_a_stump(old, new) || is_cut_in_a_line()?)).then_some("it seems to be cut short")
    })
}

fn about_a_new_file(path: &str, head: &[u8]) -> Option<&'static str> {
    let (ending, start) = (extension(path), head.trim_ascii_start().to_ascii_lowercase());
    if (start.starts_with(b"<!doctype html") || start.starts_with(b"<html")) && !PAGES.contains(&&*ending) {
        return Some("it is a web page, as a failed download leaves");
    }
    (is_named_like_weights(path) && !ALSO_TEXT.contains(&&*ending) && !head.is_empty() && is_text(head))
        .then_some("it is text, and is named like weights")
}

/// Text in UTF-16, or with a few letters of an older code, is not weights.
fn is_other_text(head: &[u8]) -> bool {
    let ascii = Vec::from_iter(head.iter().copied().filter(u8::is_ascii));
    head.starts_with(b"\xff\xfe") || head.starts_with(b"\xfe\xff") || is_text(&ascii)
}

/// PyTorch loads either of its formats, whatever the file is called.
fn is_pytorch(format: &Option<Format>) -> bool {
    matches!(format, Some(Format::OldTorch | Format::Zip))
}

/// For a format that is not known. A smaller file may just be a smaller model, so there must be another sign.
fn is_cut_short(old: &File, new: &File) -> io::Result<bool> {
    Ok(new.len() < old.len()
        && (is_a_stump(old, new) || ends_with_a_page(old, new) || is_the_start_of(old, new)?)
        || is_whole_protobuf(old)? && !is_whole_protobuf(new)?)
}

/// It was most of the model, and is now too small to hold any.
fn is_a_stump(old: &File, new: &File) -> bool {
    new.len() < PAGE && old.len() >= 16 * PAGE && old.len() > old.model.size() / 2
}

fn ends_with_a_page(old: &File, new: &File) -> bool {
    new.len().is_multiple_of(PAGE) && !old.len().is_multiple_of(64)
}

fn is_the_start_of(old: &File, new: &File) -> io::Result<bool> {
    for start in (0..new.len()).step_by(BLOCK_SIZE) {
        let read = |file: &File| {
            read_up_to(file.model, &file.place, start, (new.len() - start).min(BLOCK_SIZE as u64))
        };
        if read(old)? != read(new)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Lines of JSON count too. Python writes NaN bare, so only an early end or bytes that are no text count against it.
fn is_whole_json(file: &File, head: &[u8]) -> io::Result<bool> {
    if extension(file.path) != "json" || head.is_empty() || !is_text(head) && !is_other_text(head) {
        return Ok(false);
    }
    let start = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head).trim_ascii_start();
    let reader = FileReader::buffered(file.model, &file.place);
    match serde_json::Deserializer::from_reader(reader).into_iter::<IgnoredAny>().find_map(Result::err) {
        Some(error) if error.is_io() => Err(error.into()),
        Some(error) => Ok(!error.is_eof() && matches!(start, [b'{' | b'[' | b'/' | 0xfe.., ..])),
        None => Ok(true),
    }
}

/// Whether the outermost fields of a protocol buffer end just where the file does. SavedModel, Core ML, Caffe and
/// SentencePiece write such files.
fn is_whole_protobuf(file: &File) -> io::Result<bool> {
    /// A key and a length take no more.
    const FIELD_START: u64 = 15;
    let mut reader = FileReader::buffered(file.model, &file.place);
    while !reader.fill_buf()?.is_empty() {
        let mut start = Vec::new();
        (&mut reader).take(FIELD_START).read_to_end(&mut start)?;
        let mut rest = &start[..];
        let skipped = match decode_key(&mut rest) {
            Ok((_, WireType::Varint)) => decode_varint(&mut rest).ok().map(|_| 0),
            Ok((_, WireType::LengthDelimited)) => decode_varint(&mut rest).ok(),
            Ok((_, WireType::ThirtyTwoBit)) => Some(4),
            Ok((_, WireType::SixtyFourBit)) => Some(8),
            _ => None,
        };
        let Some(skipped) = skipped.filter(|&len| len <= file.len()) else { return Ok(false) };
        reader.seek_relative(skipped as i64 - rest.len() as i64)?;
    }
    Ok(reader.stream_position()? == file.len())
}
