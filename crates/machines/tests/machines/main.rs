//! One short script for each rule of the store contract.

mod archive;
mod clocks;
mod copies;
mod inheritance;
mod journals;
mod meta;
mod records;
mod soft_claims;
mod versions;
