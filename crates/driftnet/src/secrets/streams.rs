//! Unpacks one compressed stream after another, and passes over zeros between them and after the last.
//!
//! `bsdtar` pads what it writes to a pipe to whole blocks, which the libraries' own readers of several streams take for damage.

use std::io::{self, BufRead, BufReader, Read};

pub type Packed<'a> = BufReader<&'a mut dyn Read>;

pub struct Streams<'a, D> {
    /// `None` at the end, and after an error in beginning a stream.
    decoder: Option<D>,
    /// Makes a decoder that reads one stream, and no further.
    begin: fn(Packed<'a>) -> io::Result<D>,
    finish: fn(D) -> Packed<'a>,
}

impl<'a, D> Streams<'a, D> {
    pub fn new(
        file: &'a mut dyn Read,
        begin: fn(Packed<'a>) -> io::Result<D>,
        finish: fn(D) -> Packed<'a>,
    ) -> io::Result<Self> {
        Ok(Self { decoder: Some(begin(BufReader::new(file))?), begin, finish })
    }
}

impl<D: Read> Read for Streams<'_, D> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = &mut self.decoder {
            let read = decoder.read(buffer)?;
            if read > 0 || buffer.is_empty() {
                return Ok(read);
            }
            if let Some(mut rest) = self.decoder.take().map(self.finish)
                && has_more_after_zeros(&mut rest)?
            {
                self.decoder = Some((self.begin)(rest)?);
            }
        }
        Ok(0)
    }
}

fn has_more_after_zeros(file: &mut impl BufRead) -> io::Result<bool> {
    loop {
        let bytes = file.fill_buf()?;
        match bytes.iter().take_while(|&&it| it == 0).count() {
            0 => return Ok(!bytes.is_empty()),
            zeros => file.consume(zeros),
        }
    }
}
