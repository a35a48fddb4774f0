//! A sandbox with traces does exactly what one without them does.

mod additions;
mod examples;
mod generated;
mod inputs;
mod learning;
mod ordinary_code;
mod pair;
mod table;
