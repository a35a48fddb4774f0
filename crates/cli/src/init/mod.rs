//! `leaseflow init`: a small project that works at once, with no network.
//!
//! The program carries the TypeScript SDK of its own version, and copies it into
//! the project. Nothing that exists is ever overwritten.

use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, bail};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The project's folder, which is made if need be.
    #[arg(default_value = ".")]
    dir: PathBuf,
}

macro_rules! sdk_file {
    ($name:literal) => {
        (
            concat!("vendor/leaseflow/", $name),
            include_str!(concat!("../../../../sdk/typescript/", $name)),
        )
    };
}

const FILES: &[(&str, &str)] = &[
    (".gitignore", "/.leaseflow\n/node_modules\n"),
    ("package.json", include_str!("project/package.json")),
    ("tsconfig.json", include_str!("project/tsconfig.json")),
    ("workflows.ts", include_str!("project/workflows.ts")),
    ("workflows.test.js", include_str!("project/workflows.test.js")),
    sdk_file!("package.json"),
    sdk_file!("README.md"),
    sdk_file!("client.d.ts"),
    sdk_file!("testing.d.ts"),
    sdk_file!("workflow.d.ts"),
    sdk_file!("src/acks.js"),
    sdk_file!("src/answers.js"),
    sdk_file!("src/client.js"),
    sdk_file!("src/connection.js"),
    sdk_file!("src/event-iterator.js"),
    sdk_file!("src/events.js"),
    sdk_file!("src/feed.js"),
    sdk_file!("src/frames.js"),
    sdk_file!("src/home.js"),
    sdk_file!("src/host.js"),
    sdk_file!("src/json.js"),
    sdk_file!("src/outlast.js"),
    sdk_file!("src/privacy.js"),
    sdk_file!("src/revoked.js"),
    sdk_file!("src/routes.js"),
    sdk_file!("src/testing.js"),
    sdk_file!("src/token-file.js"),
    sdk_file!("src/worker.js"),
    sdk_file!("src/workers.js"),
];

const NEXT_STEPS: &str = "
  npm test                      tests the workflows
  leaseflow dev workflows.ts    serves them, and follows your edits
  npm install && npm run check  checks the types";

pub(crate) fn run(Args { dir }: Args) -> Result<()> {
    let names = FILES.iter().map(|(name, _)| *name).chain(["node_modules"]);
    if let Some(taken) =
        names.map(|name| dir.join(name)).find(|path| path.is_symlink() || path.exists())
    {
        bail!("{} exists already; name a new folder, as in `leaseflow init bank`", taken.display());
    }
    write(&dir).with_context(|| format!("cannot make a project in {}", dir.display()))?;
    Ok(writeln!(io::stdout(), "Made a project in {}. From there:\n{NEXT_STEPS}", dir.display())?)
}

fn write(dir: &Path) -> io::Result<()> {
    for (name, text) in FILES {
        let path = dir.join(name);
        fs::create_dir_all(path.parent().expect("a file is in a folder"))?;
        fs::write(path, text)?;
    }
    // `npm install` would make the first link, but only with a network. With the
    // second, the tests find this program even if it is not in the PATH.
    fs::create_dir_all(dir.join("node_modules/.bin"))?;
    symlink("../vendor/leaseflow", dir.join("node_modules/leaseflow"))?;
    symlink(env::current_exe()?, dir.join("node_modules/.bin/leaseflow"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_new_project_gets_every_source_of_the_sdk() {
        let sources = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/typescript/src");
        for file in std::fs::read_dir(sources).unwrap() {
            let name = format!("/src/{}", file.unwrap().file_name().display());
            assert!(super::FILES.iter().any(|(it, _)| it.ends_with(&name)), "{name}");
        }
    }
}
