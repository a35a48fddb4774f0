//! What compiling one file gives to linking.

use super::inlining::Inlining;
use super::usage::Usage;
use crate::bundle::Module;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Module,
    CommonJs,
    Json,
}

/// A file that is compiled, and not yet linked with the CommonJS files around it.
pub(super) struct Unit {
    pub module: Module,
    pub format: Format,
    pub usage: Usage,
    pub inlining: Inlining,
}
