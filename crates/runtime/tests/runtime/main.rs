//! The runtime, tested through its public interface.

mod compiling;
mod fuzzing;
mod garbage;
mod generated;
mod globals;
mod guard;
mod isolation;
mod language;
mod limits;
mod locales;
mod mended;
mod node;
mod packages;
mod patterns;
mod projects;
mod repeats;
mod schemas;
mod seeding;
mod settings;
mod stand_ins;
mod support;
mod traces;
mod tsconfig;
mod typescript;
mod values;
mod workflows;
