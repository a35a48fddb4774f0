//! One short script for each rule of the store contract.

mod forecasts;
mod inheritance;
mod journals;
mod meta;
mod records;
