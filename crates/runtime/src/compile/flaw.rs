//! Why a file does not compile.

use std::io;
use std::path::{Path, PathBuf};

use crate::bundle::DecodeError;

/// Why a module does not compile.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{}: {message}", file.display(), line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct CompileError {
    /// The file at fault.
    pub file: PathBuf,
    /// From 1, unless the whole file is at fault.
    pub line: Option<u32>,
    /// What is wrong.
    pub message: String,
    /// The files found so far. A change to any of them may fix the error.
    pub sources: Vec<PathBuf>,
}

/// What is wrong with one file.
pub(super) struct Flaw {
    pub line: Option<u32>,
    pub message: String,
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Self {
        Self { line: None, message: format!("cannot be read: {error}") }
    }
}

impl Flaw {
    pub(super) fn too_large() -> Self {
        Self { line: None, message: DecodeError::TooLarge.to_string() }
    }

    pub(super) fn in_file(self, file: &Path, sources: &[PathBuf]) -> CompileError {
        let Self { line, message } = self;
        CompileError { file: file.to_owned(), line, message, sources: sources.to_vec() }
    }
}
