//! Reading the text files that people write.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// `source` with no byte order mark, and in UTF-8 if that said UTF-16. Other bytes pass unchanged.
pub fn decoded<R: Read>(source: R) -> impl Read + use<R> {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source)
}

/// A whole file, [`decoded`].
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    decoded(File::open(path)?).read_to_end(&mut bytes).map(|_| bytes)
}
