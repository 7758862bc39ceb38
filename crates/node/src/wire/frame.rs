//! A frame is one datagram: `seal ‖ sender ‖ sequence ‖ sealed body ‖ tag`.
//!
//! The first byte names the key in its low four bits, and the radio that the frame was made for in the others.
//!
//! The cipher is AES-256-GCM-SIV with the header as nonce. The sequence starts at random and is never stored,
//! so no disk can bring an old one back; and if one does recur, SIV reveals only whether the bodies are equal.

use aes_gcm_siv::{AeadInOut, Nonce};
use bytes::{Buf, BufMut, Bytes};
use driftnet_base::RadioNumber;
use driftnet_release::{BoatId, Generation, HALF_SIZE, Half, SYMBOL_SIZE, Symbol, Verified};

use super::{ChunkId, Keyring, MAX_DATAGRAM, Message, StreamId, keyring::Seal};

const HEADER_SIZE: usize = 7;
const TAG_SIZE: usize = 16;
/// The bits of the first byte that name the key.
const KEY_BITS: u32 = 4;
const KEY_MASK: u8 = (1 << KEY_BITS) - 1;

/// The first byte of a body.
const SYMBOL: u8 = 0;
const MESSAGES: u8 = 1;
const FLOOR_SYMBOL: u8 = 2;
const FIRST_HALF: u8 = 3;
const SECOND_HALF: u8 = 4;

/// A frame from inside the fleet. Any member could have sent it, under any name.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub sender: BoatId,
    /// The radio that the frame was made for. It counts on no other.
    pub radio: RadioNumber,
    /// The generation of the key that opened the frame.
    pub generation: Generation,
    pub body: Body,
    /// Whether the frame is a symbol that the transfer's [floor](driftnet_transfer::floor) sent.
    pub is_floor: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    Symbol(ChunkId, Symbol),
    Messages(Vec<Message>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("damaged, or not from this fleet")]
    Foreign,
    #[error("from this fleet, but not in a format that this program knows")]
    Malformed,
}

impl Frame {
    pub fn open(keyring: &Keyring, datagram: &[u8]) -> Result<Self, BadFrame> {
        let (header, rest) = datagram.split_first_chunk::<HEADER_SIZE>().ok_or(BadFrame::Foreign)?;
        let (sealed, tag) = rest.split_last_chunk::<TAG_SIZE>().ok_or(BadFrame::Foreign)?;
        if datagram.len() > MAX_DATAGRAM {
            return Err(BadFrame::Foreign);
        }
        let Seal { generation, cipher } = keyring.named(header[0] & KEY_MASK).ok_or(BadFrame::Foreign)?;
        let mut body = sealed.to_vec();
        cipher
            .decrypt_inout_detached(&nonce(header), &[], body.as_mut_slice().into(), &(*tag).into())
            .map_err(|_| BadFrame::Foreign)?;
        Self::parse(header, *generation, Bytes::from(body))
    }

    fn parse(header: &[u8], generation: Generation, body: impl Buf) -> Result<Self, BadFrame> {
        let sender = BoatId(u16::from_le_bytes([header[1], header[2]]));
        let radio = RadioNumber::try_from((header[0] >> KEY_BITS) + 1).map_err(|_| BadFrame::Malformed)?;
        let is_floor = body.chunk().first() == Some(&FLOOR_SYMBOL);
        Ok(Self { sender, radio, generation, body: Body::parse(body).ok_or(BadFrame::Malformed)?, is_floor })
    }
}

impl Body {
    /// About how long the datagram was.
    pub fn datagram_size(&self) -> usize {
        match self {
            Self::Symbol(_, Symbol { half: Some(_), .. }) => Half::DATAGRAM,
            Self::Symbol(..) => MAX_DATAGRAM,
            Self::Messages(messages) => size(messages),
        }
    }

    pub fn parse(mut bytes: impl Buf) -> Option<Self> {
        match bytes.try_get_u8().ok()? {
            SYMBOL | FLOOR_SYMBOL => Self::parse_symbol(bytes, None),
            FIRST_HALF => Self::parse_symbol(bytes, Some(Half::First)),
            SECOND_HALF => Self::parse_symbol(bytes, Some(Half::Second)),
            MESSAGES => {
                let bytes = bytes.copy_to_bytes(bytes.remaining());
                let (mut rest, mut messages) = (&bytes[..], Vec::new());
                while !rest.is_empty() {
                    let message: &[u8];
                    (message, rest) = postcard::take_from_bytes(rest).ok()?;
                    // Each has its length in front, so one from a later format can be skipped.
                    messages.extend(postcard::from_bytes::<Message>(message).ok());
                }
                Some(Self::Messages(messages))
            }
            _ => None,
        }
    }

    fn parse_symbol(mut bytes: impl Buf, half: Option<Half>) -> Option<Self> {
        let stream = StreamId(bytes.try_get_u32_le().ok()?);
        let chunk = ChunkId { stream, number: bytes.try_get_u16_le().ok()? };
        let number = bytes.try_get_u16_le().ok()?;
        let size = if half.is_some() { HALF_SIZE } else { SYMBOL_SIZE };
        let distances = bytes.copy_to_bytes(bytes.remaining().checked_sub(size)?);
        let xor = distances.iter().map(|&by| chunk.number.wrapping_add_signed((by as i8).into())).collect();
        Some(Self::Symbol(chunk, Symbol { number, xor, half, bytes: bytes.copy_to_bytes(size) }))
    }
}

/// Whether these messages can share one frame.
pub fn fits(messages: &[Message]) -> bool {
    size(messages) <= MAX_DATAGRAM
}

/// The most bytes that a frame of these messages takes.
pub fn size(messages: &[Message]) -> usize {
    let size =
        |message| postcard::experimental::serialized_size(message).map_or(MAX_DATAGRAM, |size| size + 2);
    HEADER_SIZE + 1 + messages.iter().map(size).sum::<usize>() + TAG_SIZE
}

/// Makes one station's frames.
pub struct Sealer {
    pub keyring: Keyring,
    sender: BoatId,
    sequence: u32,
}

impl Sealer {
    pub fn new(keyring: Keyring, sender: BoatId, sequence: u32) -> Self {
        Self { keyring, sender, sequence }
    }

    pub fn symbol(&mut self, chunk: ChunkId, symbol: &Verified<Symbol>, is_floor: bool) -> Unsealed {
        let mut frame = self.begin(match symbol.half {
            Some(Half::First) => FIRST_HALF,
            Some(Half::Second) => SECOND_HALF,
            None if is_floor => FLOOR_SYMBOL,
            None => SYMBOL,
        });
        frame.put_u32_le(chunk.stream.0);
        frame.put_u16_le(chunk.number);
        frame.put_u16_le(symbol.number);
        frame.extend(symbol.xor.chunks().iter().map(|other| other.wrapping_sub(chunk.number) as u8));
        Unsealed::new(frame, symbol.bytes.clone(), self.keyring.newest())
    }

    pub fn messages(&mut self, messages: &[Message]) -> Unsealed {
        const FITS: &str = "a message fits in a frame";
        let (mut frame, mut scratch) = (self.begin(MESSAGES), [0; MAX_DATAGRAM]);
        for message in messages {
            let message: &[u8] = postcard::to_slice(message, &mut scratch).expect(FITS);
            frame = postcard::to_extend(message, frame).expect(FITS);
        }
        Unsealed::new(frame, Bytes::new(), self.keyring.for_messages(messages))
    }

    fn begin(&mut self, kind: u8) -> Vec<u8> {
        self.sequence = self.sequence.wrapping_add(1);
        let mut frame = Vec::with_capacity(128);
        frame.put_u8(0);
        frame.put_u16_le(self.sender.0);
        frame.put_u32_le(self.sequence);
        frame.put_u8(kind);
        frame
    }
}

/// A frame that lacks only its encryption. Its bytes can be had in no other way than [sealed](Self::seal).
#[derive(Clone, Debug)]
pub struct Unsealed {
    /// The header, and all of the body that comes before a symbol's bytes.
    front: Vec<u8>,
    symbol: Bytes,
    seal: Seal,
}

impl Unsealed {
    fn new(mut front: Vec<u8>, symbol: Bytes, seal: &Seal) -> Self {
        front[0] = seal.name();
        let frame = Self { front, symbol, seal: seal.clone() };
        assert!(frame.datagram_size() <= MAX_DATAGRAM);
        frame
    }

    /// The same frame for that radio. A frame is for the first unless this says otherwise.
    pub fn for_radio(mut self, radio: RadioNumber) -> Self {
        self.front[0] = self.seal.name() | (radio.index() as u8) << KEY_BITS;
        self
    }

    pub fn datagram_size(&self) -> usize {
        self.front.len() + self.symbol.len() + TAG_SIZE
    }

    pub fn is_symbol(&self) -> bool {
        !self.symbol.is_empty()
    }

    /// The generation of the key that the frame is to be sealed under.
    pub fn generation(&self) -> Generation {
        self.seal.generation
    }

    /// The datagram.
    pub fn seal(&self) -> Bytes {
        let mut frame = [&self.front[..], &self.symbol, &[0; TAG_SIZE]].concat();
        let (header, rest) = frame.split_at_mut(HEADER_SIZE);
        let (body, room) = rest.split_at_mut(rest.len() - TAG_SIZE);
        let tag = self.seal.cipher.encrypt_inout_detached(&nonce(header), &[], body.into());
        room.copy_from_slice(&tag.expect("a frame is far below the cipher's limit"));
        frame.into()
    }

    /// What opening the datagram would give, for a driver whose receivers are in the same process.
    pub fn to_frame(&self) -> Result<Frame, BadFrame> {
        let (header, body) = self.front.split_at(HEADER_SIZE);
        Frame::parse(header, self.seal.generation, body.chain(self.symbol.clone()))
    }
}

fn nonce(header: &[u8]) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..HEADER_SIZE].copy_from_slice(header);
    nonce.into()
}
