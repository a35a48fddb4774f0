//! Reading the text files that people write.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// `source` with no byte order mark, and in UTF-8 if that said UTF-16. Other bytes pass unchanged.
/// Reading fails where UTF-16 is malformed.
pub fn decoded<R: Read>(source: R) -> impl Read + use<R> {
    let source = Strict { source, state: State::Start, half_unit: None };
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source)
}

/// A whole file, [`decoded`].
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    decoded(File::open(path)?).read_to_end(&mut bytes).map(|_| bytes)
}

/// Stops before what the decoder would replace with U+FFFD, which can make two names into one.
struct Strict<R> {
    source: R,
    state: State,
    half_unit: Option<u8>,
}

#[derive(Clone, Copy)]
enum State {
    Start,
    NotUtf16,
    Utf16 { high_byte: usize, is_in_pair: bool },
    Malformed,
}

impl State {
    fn after(self, unit: [u8; 2]) -> Self {
        match (self, unit) {
            (Self::Start, [0xfe, 0xff]) => Self::Utf16 { high_byte: 0, is_in_pair: false },
            (Self::Start, [0xff, 0xfe]) => Self::Utf16 { high_byte: 1, is_in_pair: false },
            (Self::Start | Self::NotUtf16, _) => Self::NotUtf16,
            (Self::Utf16 { high_byte, is_in_pair }, _)
                if is_in_pair == matches!(unit[high_byte], 0xdc..=0xdf) =>
            {
                Self::Utf16 { high_byte, is_in_pair: matches!(unit[high_byte], 0xd8..=0xdb) }
            }
            _ => Self::Malformed,
        }
    }
}

impl<R: Read> Read for Strict<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "it is not valid UTF-16");
        let bytes = match self.state {
            State::NotUtf16 => return self.source.read(buffer),
            State::Malformed => return Err(malformed()),
            _ => self.source.read(buffer)?,
        };
        let is_good = |byte: &&u8| {
            match self.half_unit.take() {
                Some(first) => self.state = self.state.after([first, **byte]),
                None => self.half_unit = Some(**byte),
            }
            !matches!(self.state, State::Malformed)
        };
        match (buffer[..bytes].iter().take_while(is_good).count(), self.state, self.half_unit) {
            (0, State::Malformed | State::Utf16 { is_in_pair: true, .. }, _)
            | (0, State::Utf16 { .. }, Some(_)) => Err(malformed()),
            (good_bytes, ..) => Ok(good_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utf_16_is_read_up_to_where_it_is_malformed() {
        let good = "a\u{fffd}😀\n";
        for order in [u16::to_le_bytes, u16::to_be_bytes] {
            let start = Vec::from_iter(format!("\u{feff}{good}").encode_utf16().flat_map(order));
            let (high, low, letter) = (order(0xd83d), order(0xde00), order(0x61));
            for bad in [&[][..], &high, &low, &[high, letter].concat(), &[0x61]] {
                let mut text = Vec::new();
                let read = decoded(start.chain(bad)).read_to_end(&mut text);
                assert_eq!((read.is_ok(), &*text), (bad.is_empty(), good.as_bytes()), "{bad:?}");
            }
        }
    }
}
