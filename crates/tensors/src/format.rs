//! What a file is, by its first bytes. Exporters and users give the same format many endings.

use std::{io, ops::Range};

use bytes::Buf;
use driftnet_release::ModelSource;
use prost::encoding::{WireType, decode_key, decode_varint};

use crate::{extension, reader::read_up_to, safetensors::MAX_HEADER_SIZE, torch};

/// Enough of a file's start to tell what it is.
pub(crate) const HEAD_SIZE: u64 = 1024;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Format {
    Gguf,
    Gzip,
    Hdf5,
    Npy,
    /// What `torch.save` wrote before it took to zip archives.
    OldTorch,
    Onnx,
    /// The XML file, which names the tensors in another.
    OpenVino,
    Safetensors,
    Tflite,
    Zip,
}

impl Format {
    /// A few endings have only one meaning, so a file that is anything else under them is broken.
    pub fn promised_by(path: &str) -> Option<Self> {
        Some(match extension(path).as_str() {
            "gguf" => Self::Gguf,
            "npy" => Self::Npy,
            "onnx" => Self::Onnx,
            "safetensors" => Self::Safetensors,
            _ => return None,
        })
    }

    pub fn of(model: &dyn ModelSource, place: &Range<u64>) -> io::Result<Option<Self>> {
        Ok(Self::of_head(&read_up_to(model, place, 0, HEAD_SIZE)?))
    }

    pub fn of_head(head: &[u8]) -> Option<Self> {
        Some(match head {
            [b'G', b'G', b'U', b'F', 1..=9, 0, 0, 0, ..] | [b'G', b'G', b'U', b'F', 0, 0, 0, 3, ..] => {
                Self::Gguf
            }
            [0x1f, 0x8b, 8, ..] => Self::Gzip,
            [b'P', b'K', 3, 4, ..] => Self::Zip,
            [_, _, _, _, b'T', b'F', b'L', b'3', ..] => Self::Tflite,
            [_, _, _, _, _, _, _, _, b'{', b'"' | b' ' | b'\n', ..]
                if (&head[..]).get_u64_le() <= MAX_HEADER_SIZE =>
            {
                Self::Safetensors
            }
            _ if head.starts_with(b"\x89HDF\r\n\x1a\n") => Self::Hdf5,
            _ if head.starts_with(b"\x93NUMPY") => Self::Npy,
            _ if torch::is_of_the_older_format(head) => Self::OldTorch,
            _ if begins_like_onnx(head).is_some() => Self::Onnx,
            _ if crate::openvino::begins(head) => Self::OpenVino,
            _ => return None,
        })
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Gguf => "GGUF",
            Self::Gzip => "gzip",
            Self::Hdf5 => "HDF5",
            Self::Npy => "NumPy",
            Self::OldTorch => "PyTorch",
            Self::Onnx => "ONNX",
            Self::OpenVino => "OpenVINO",
            Self::Safetensors => "safetensors",
            Self::Tflite => "TFLite",
            Self::Zip => "zip",
        }
    }
}

/// ONNX has no signature. Its files begin with a version, some words about their producer, and a graph,
/// whose first field is a node, its name or a tensor.
fn begins_like_onnx(head: &[u8]) -> Option<()> {
    let [8, 3..=31, rest @ ..] = head else { return None };
    let mut rest = rest;
    loop {
        let (field, number) = (decode_key(&mut rest).ok()?, decode_varint(&mut rest).ok()?);
        match field {
            (5, WireType::Varint) => {}
            (2..=4 | 6, WireType::LengthDelimited) => {
                rest.split_off(..usize::try_from(number).ok()?).filter(|words| is_text(words))?;
            }
            (7, WireType::LengthDelimited) => return matches!(rest, [0x0a | 0x12 | 0x2a, ..]).then_some(()),
            _ => return None,
        }
    }
}

/// Whether the start of a file is text in UTF-8. It may end within a character.
pub(crate) fn is_text(head: &[u8]) -> bool {
    let is_utf8 = str::from_utf8(head).err().is_none_or(|error| error.error_len().is_none());
    is_utf8 && head.iter().all(|byte| !byte.is_ascii_control() || b"\t\n\r\x1b".contains(byte))
}
