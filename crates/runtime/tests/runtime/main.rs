//! The runtime, tested through its public interface.

mod compiling;
mod fuzzing;
mod isolation;
mod limits;
mod packages;
mod patterns;
mod schemas;
mod support;
mod typescript;
mod values;
mod workflows;
