//! `leaseflow certs`: a cluster's certificates. It only writes files, and calls no node.

use std::path::{self, PathBuf};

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
        /// A name alone keeps the hosts that it had, and an operator's needs none.
        #[arg(value_name = "NAME[=HOST,...]", required = true)]
        nodes: Vec<String>,
        /// How long they are good for.
        #[arg(long, default_value_t = 825, value_parser = clap::value_parser!(u16).range(1..))]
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
    let authority = Authority::at(&dir);
    let (folders, ca) = (authority.node_dir("NAME"), authority.ca_file());
    let (folders, ca) = (folders.display(), ca.display());
    match command {
        Command::Issue { nodes, days } => {
            let nodes: Result<Vec<_>> =
                nodes.iter().map(|it| name_and_hosts(&authority, it)).collect();
            let is_new = !authority.exists();
            for (name, hosts) in nodes? {
                authority.issue(name, &hosts, days)?;
                println!("{}", authority.node_dir(name).display());
            }
            if is_new {
                eprintln!(
                    "Made a new authority in {}, for a new cluster. No existing cluster trusts \
                     it: to renew or add a node of one, give that cluster's folder as --dir.",
                    path::absolute(&dir)?.display()
                );
            }
            eprintln!("Copy each folder to its node, as its --tls-dir. Clients need only {ca}.");
        }
        Command::Revoke { name } => {
            authority.revoke(&name)?;
            eprintln!("Copy {folders} to every other node. Each shuts {name} out a second later.");
            eprintln!(
                "If its key was stolen, copy revoked.pem to every client too, beside ca.pem."
            );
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

fn name_and_hosts<'a>(authority: &Authority, node: &'a str) -> Result<(&'a str, Vec<String>)> {
    let (name, hosts) = match node.split_once('=') {
        Some((name, hosts)) => (name, hosts.split_terminator(',').map(String::from).collect()),
        None => (node, authority.hosts_of(node)?),
    };
    authority.check(name, &hosts)?;
    Ok((name, hosts))
}
