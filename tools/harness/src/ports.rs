//! Choosing ports that no other cluster on this machine will choose.
//!
//! Ports are reserved in blocks, by binding each block's first number for UDP.
//! That leaves every TCP port to the nodes, holds while a node is down, and ends
//! with the process that reserved them.
//!
//! Outgoing connections take their ports from a range that each machine sets for
//! itself, and could take a dead node's. Ports below that range are tried first.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

const PORT_MIN: u16 = 10_000;
/// Where Linux's ephemeral ports begin, unless it is told otherwise.
const PORT_END: u16 = 32_768;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const BLOCK_PORTS: usize = 50;

/// A range of loopback ports, reserved until this is dropped.
#[derive(Debug)]
pub struct Ports {
    base: u16,
    _blocks: Vec<UdpSocket>,
}

impl Ports {
    /// Reserves `count` free ports in a row.
    pub fn reserve(count: usize) -> Result<Self> {
        let bases = bases_to_try(count, ephemeral_port_min().unwrap_or(PORT_END));
        bases.into_iter().find_map(|base| Self::reserve_at(base, count)).with_context(|| {
            format!("cannot find {count} free ports in a row; stop some other clusters")
        })
    }

    /// The first port of the range.
    pub fn base(&self) -> u16 {
        self.base
    }

    fn reserve_at(base: u16, count: usize) -> Option<Self> {
        let end = base.checked_add(count.try_into().ok()?)?;
        if end > PORT_END {
            return None;
        }
        let blocks = (base..end)
            .step_by(BLOCK_PORTS)
            .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok())
            .collect::<Option<_>>()?;
        (base..end).all(is_free).then_some(Self { base, _blocks: blocks })
    }
}

/// In a random order, but with those whose range reaches the ephemeral ports last.
fn bases_to_try(count: usize, ephemeral_port_min: u16) -> Vec<u16> {
    let mut bases: Vec<u16> = (PORT_MIN..PORT_END).step_by(BLOCK_PORTS).collect();
    bases.shuffle(&mut rand::rng());
    bases.sort_by_key(|&base| count > ephemeral_port_min.saturating_sub(base).into());
    bases
}

fn ephemeral_port_min() -> Option<u16> {
    fs::read_to_string(EPHEMERAL_RANGE_PATH).ok()?.split_whitespace().next()?.parse().ok()
}

fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_range_is_not_given_out_again() {
        let ports = Ports::reserve(2 * BLOCK_PORTS).unwrap();
        assert!(Ports::reserve_at(ports.base(), 1).is_none());
        assert!(Ports::reserve_at(ports.base() + BLOCK_PORTS as u16, 1).is_none());
    }

    #[test]
    fn ranges_below_the_ephemeral_ports_are_tried_first() {
        let mut bases = bases_to_try(100, 10_200);
        bases[..3].sort_unstable();
        assert_eq!(bases[..3], [10_000, 10_050, 10_100]);
    }

    #[test]
    fn a_range_with_a_port_in_use_is_passed_over() {
        let base = Ports::reserve(10).unwrap().base();
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, base + 9)).unwrap();
        assert!(Ports::reserve_at(base, 10).is_none());
    }
}
