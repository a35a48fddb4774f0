//! The backup file: one consistent snapshot, whatever the cluster's size or store.
//!
//! A line of text names the format. Then come [`Section`]s, each as a four-byte
//! length, its bytes in postcard, and an eight-byte checksum that is seeded with
//! the one before. The last is [`Section::End`], and is written only once the snapshot
//! is known to have held. So a file reads to its end only if it is whole.

use std::io::{self, ErrorKind, Read};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::access::{Scope, TokenHash, TokenList, TokenSpec};
use crate::limits::{DEPLOYMENT_BYTES_MAX, IMPORT_BYTES_MAX};
use crate::version::ClusterVersion;
use crate::{IdWindow, Value};

/// The first line. Its number rises with any change to a kind of section or to an id's value.
const FORMAT: &[u8; 19] = b"leaseflow backup 2\n";
/// What every version's begins with.
const NAME: &[u8] = b"leaseflow backup ";
/// A second backup may come behind the first one's last words, if those were not kept apart.
const BYTES_BETWEEN_MAX: u64 = 4 << 10;
const SECTION_BYTES_MAX: usize = DEPLOYMENT_BYTES_MAX + IMPORT_BYTES_MAX;

/// One part of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Section {
    /// One import's worth of users' keys, with their JSON.
    Keys(Vec<(String, Value)>),
    /// As many ids, with their values.
    Ids(Vec<(String, Value)>),
    /// All the rest.
    End(Ending),
    /// As many of the keys that hold events and timers.
    Queues(Vec<(String, Value)>),
    /// As many pages of sorted collections. Their roots are among the keys.
    Pages(Vec<(String, Value)>),
    /// The access tokens' names and scopes, if there are any, and they have nothing else.
    Tokens(Vec<(TokenHash, String, Vec<Scope>)>),
    /// Otherwise, the access tokens.
    TokenList(TokenList),
}

impl Section {
    /// In a form that the previous release can read, if it could store them.
    pub fn of_tokens(tokens: Vec<(TokenHash, TokenSpec)>) -> Self {
        if tokens.iter().any(|(_, spec)| spec.version() >= ClusterVersion::CREDENTIALS) {
            return Self::TokenList(TokenList::new(0, tokens));
        }
        Self::Tokens(tokens.into_iter().map(|(hash, it)| (hash, it.name, it.scopes)).collect())
    }
}

/// What a backup has besides keys and ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Drawn at random, to tell backups apart.
    pub nonce: u64,
    /// When the snapshot was taken, by one worker's clock.
    pub taken_unix_ms: u64,
    /// The bundle that was deployed then.
    pub code: Option<Value>,
    /// Its horizon is past every id that the backup lacks for having been forgotten.
    pub id_window: IdWindow,
}

/// Turns sections into the bytes of a file.
#[derive(Debug, Default)]
pub struct Writer {
    checksum: Option<u64>,
}

impl Writer {
    /// Adds the next section to `bytes`.
    pub fn write(&mut self, section: &Section, bytes: &mut Vec<u8>) {
        if self.checksum.is_none() {
            bytes.extend(FORMAT);
        }
        let body = postcard::to_stdvec(section).expect("a section is plain data");
        let checksum = xxh3_64_with_seed(&body, self.checksum.unwrap_or(0));
        bytes.extend((body.len() as u32).to_le_bytes());
        bytes.extend(body);
        bytes.extend(checksum.to_le_bytes());
        self.checksum = Some(checksum);
    }
}

/// Why a file cannot be restored.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It starts with something else.
    #[error("it is not a backup")]
    NotABackup,
    /// It is in another version of the format.
    #[error("it is in another format; use the version of Leaseflow that made it")]
    OtherFormat,
    /// It has a sound section that this program does not know.
    #[error("it was made by a newer Leaseflow; use that version, or a later one")]
    Newer,
    /// It has no end.
    #[error("it is incomplete")]
    Incomplete,
    /// Some of its bytes have changed.
    #[error("it is damaged")]
    Damaged,
    /// Another was added to its end. Whoever reads it surely wants the later one.
    #[error("it has several backups, one behind another; cut it at their first lines")]
    Several,
    /// It cannot be read.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof { Self::Incomplete } else { Self::Io(error) }
    }
}

/// Reads a file's sections, and checks each.
#[derive(Debug)]
pub struct Reader<R> {
    source: R,
    checksum: u64,
}

impl<R: Read> Reader<R> {
    /// Checks the format.
    pub fn new(source: R) -> Result<Self, Error> {
        let mut reader = Self { source, checksum: 0 };
        match &reader.array()? {
            FORMAT => Ok(reader),
            line if line.starts_with(NAME) => Err(Error::OtherFormat),
            _ => Err(Error::NotABackup),
        }
    }

    /// The next section. There is none after [`Section::End`].
    pub fn section(&mut self) -> Result<Section, Error> {
        let length = u32::from_le_bytes(self.array()?) as usize;
        if length > SECTION_BYTES_MAX {
            return Err(Error::Damaged);
        }
        let mut body = vec![0; length];
        self.source.read_exact(&mut body)?;
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        if u64::from_le_bytes(self.array()?) != self.checksum {
            return Err(Error::Damaged);
        }
        postcard::from_bytes(&body).map_err(|_| Error::Newer)
    }

    /// Looks behind [`Section::End`]. Anything but a backup may be there, as on a device.
    pub fn check_is_alone(&mut self) -> Result<(), Error> {
        let mut rest = Vec::new();
        self.source.by_ref().take(BYTES_BETWEEN_MAX).read_to_end(&mut rest)?;
        if rest.windows(NAME.len()).any(|it| it == NAME) { Err(Error::Several) } else { Ok(()) }
    }

    fn array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.source.read_exact(&mut bytes).map(|()| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sections() -> [Section; 3] {
        let (code, id_window) = (Some("code".into()), IdWindow::default());
        [
            Section::Keys(vec![("key".into(), "1".into())]),
            Section::Ids(vec![("id".into(), "outcome".into())]),
            Section::End(Ending { nonce: 7, taken_unix_ms: 8, code, id_window }),
        ]
    }

    fn pieces() -> [Vec<u8>; 3] {
        let mut writer = Writer::default();
        sections().map(|section| {
            let mut bytes = Vec::new();
            writer.write(&section, &mut bytes);
            bytes
        })
    }

    fn read(bytes: &[u8]) -> Result<Vec<Section>, Error> {
        let (mut reader, mut sections) = (Reader::new(bytes)?, Vec::new());
        while !matches!(sections.last(), Some(Section::End(_))) {
            sections.push(reader.section()?);
        }
        Ok(sections)
    }

    #[test]
    fn a_sound_section_of_an_unknown_kind_is_called_newer() {
        let (body, checksum) = ([99], xxh3_64_with_seed(&[99], 0).to_le_bytes());
        let file = [&FORMAT[..], &1_u32.to_le_bytes(), &body, &checksum].concat();
        assert!(matches!(read(&file), Err(Error::Newer)));
    }

    #[test]
    fn only_a_whole_file_reads_to_its_end() {
        let [keys, _, end] = pieces();
        let whole = pieces().concat();
        assert_eq!(read(&whole).unwrap(), sections());
        assert!(matches!(read(&[keys, end].concat()), Err(Error::Damaged)));
        for place in 0..whole.len() {
            assert!(matches!(read(&whole[..place]), Err(Error::Incomplete)));
            let mut damaged = whole.clone();
            damaged[place] ^= 1;
            assert!(read(&damaged).is_err(), "byte {place} is not checked");
        }
    }
}
