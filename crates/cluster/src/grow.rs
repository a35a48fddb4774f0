//! Adding nodes to a cluster that exists.
//!
//! A new node is run like the first of its role, on the ports after the last in use.
//! It is only written into the manifest here: the next `up` starts it. A new store
//! node is never created, and has no replicas until the store is told to move some.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::cluster::wait_for_ports;
use crate::{Cluster, Node, Role, secrets};

impl Cluster {
    /// Adds nodes until there are `count` of `role`. It never removes any.
    pub async fn grow(&mut self, role: Role, count: usize) -> Result<()> {
        for index in self.with_role(role).count()..count {
            let node = self.plan_another(role, index)?;
            wait_for_ports(&node).await?;
            fs::create_dir_all(&node.dir)
                .with_context(|| format!("cannot create {}", node.dir.display()))?;
            if self.is_secured() {
                self.issue_certificate(&node)?;
            }
            let place = if role == Role::Worker { index } else { self.nodes.len() };
            self.nodes.insert(place, node);
        }
        self.save()
    }

    /// The indexes of the store nodes that did not found the store.
    pub fn joined_stores(&self) -> Vec<u16> {
        let last = self.with_role(Role::Store).last();
        let founders = last.and_then(|node| flag(node, "--founders")?.parse().ok());
        (founders.unwrap_or(u16::MAX)..self.with_role(Role::Store).count() as u16).collect()
    }

    fn plan_another(&self, role: Role, index: usize) -> Result<Node> {
        let model =
            self.with_role(role).next().context("there is none to copy; pass a new --dir")?;
        ensure!(!model.is_postgres(), "PostgreSQL cannot grow; pass a new --dir");
        let last_port = self.nodes.iter().flat_map(Node::ports).max().unwrap_or_default();
        ensure!(last_port < u16::MAX - 1, "there are no ports after {last_port}; pass a new --dir");
        let address = |offset| SocketAddr::new(model.http_address.ip(), last_port + offset);
        let name = format!("{role}-{index}");
        let rename = |path: &Path| {
            let file = path.file_name().unwrap_or_default().to_string_lossy();
            path.with_file_name(file.replace(&model.name, &name))
        };
        let mut node = Node {
            pid: 0,
            url: model.url.replace(&model.http_address.to_string(), &address(1).to_string()),
            dir: rename(&model.dir),
            http_address: address(1),
            peer_address: address(2),
            log: rename(&model.log),
            lock: rename(&model.lock),
            marker_dir: model.marker_dir.as_deref().map(rename),
            name: name.clone(),
            ..model.clone()
        };
        node.command = self.command_like(model, &node, index);
        Ok(node)
    }

    fn command_like(&self, model: &Node, node: &Node, index: usize) -> Vec<String> {
        let path = |path: &Path| Some(path.display().to_string());
        let stores = self.with_role(Role::Store).chain((node.role == Role::Store).then_some(node));
        let stores: Vec<_> = stores.map(|store| store.peer_address.to_string()).collect();
        let root = node.dir.parent().unwrap_or(&self.dir);
        let mut command = model.command.clone();
        for (flag, value) in model.command.iter().zip(&mut command[1..]) {
            let own = match flag.as_str() {
                "--name" => Some(node.name.clone()),
                "--listen" => Some(node.http_address.to_string()),
                "--peer-listen" | "--peer-advertise" => Some(node.peer_address.to_string()),
                "--stores" => Some(stores.join(",")),
                "--cores" if node.role == Role::Worker => Some(String::new()),
                "--index" => Some(index.to_string()),
                "--dir" => path(&node.dir),
                "--lock-file" => path(&node.lock),
                "--marker-dir" => node.marker_dir.as_deref().and_then(path),
                "--tls-dir" => path(&secrets::authority(root).node_dir(&node.name)),
                _ => None,
            };
            own.into_iter().for_each(|own| *value = own);
        }
        command
    }
}

fn flag<'a>(node: &'a Node, name: &str) -> Option<&'a String> {
    node.command.iter().skip_while(|word| *word != name).nth(1)
}
