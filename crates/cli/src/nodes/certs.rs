//! `leaseflow certs`: a cluster's certificates. It only writes files, and calls no node.

use std::path::PathBuf;

use anyhow::Result;
use leaseflow_net::tls::Authority;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The authority's folder. Keep it off the nodes, and use it for one cluster only.
    #[arg(long, global = true, default_value = "certs")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Give nodes new certificates, and make the authority if there is none.
    Issue {
        /// A name, and the hosts by which clients reach it: worker-0=10.0.1.1,api.example.com.
        /// An operator's needs no hosts.
        #[arg(value_name = "NAME[=HOST,...]", required = true)]
        nodes: Vec<String>,
        /// How long they are good for.
        #[arg(long, default_value_t = 825)]
        days: u16,
    },
    /// Shut out every certificate that a node has been given so far.
    Revoke {
        /// The name that they were issued to.
        name: String,
    },
    /// Begin a new authority, and go on trusting the old one.
    Rotate,
    /// Stop trusting old authorities, once every node has a certificate from the new one.
    Retire,
}

pub(crate) fn run(Args { dir, command }: Args) -> Result<()> {
    let authority = Authority::at(dir);
    let (folders, ca) = (authority.node_dir("NAME"), authority.ca_file());
    let (folders, ca) = (folders.display(), ca.display());
    match command {
        Command::Issue { nodes, days } => {
            for node in &nodes {
                let (name, hosts) = node.split_once('=').unwrap_or((node, ""));
                let hosts: Vec<_> = hosts.split_terminator(',').map(String::from).collect();
                authority.issue(name, &hosts, days)?;
                println!("{}", authority.node_dir(name).display());
            }
            eprintln!("Copy each folder to its node, as its --tls-dir. Clients need only {ca}.");
        }
        Command::Revoke { name } => {
            authority.revoke(&name)?;
            eprintln!("Copy {folders} to every other node. Each shuts {name} out a second later.");
        }
        Command::Rotate => {
            authority.rotate()?;
            eprintln!(
                "Copy {folders} to every node and {ca} to every client. Only then `issue` anew."
            );
        }
        Command::Retire => {
            authority.retire()?;
            eprintln!("Copy {folders} to every node, and {ca} to every client.");
        }
    }
    Ok(())
}
