//! Choosing ports that no other cluster on this machine will choose.
//!
//! Ports are reserved in blocks, by binding each block's first number for UDP.
//! That leaves every TCP port to the nodes, holds while a node is down, and ends
//! with the process that reserved them.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

const PORT_MIN: u16 = 10_000;
/// Outgoing connections take their ports from here up, and could take a dead node's.
const EPHEMERAL_PORT_MIN: u16 = 32_768;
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
        let mut bases: Vec<u16> = (PORT_MIN..EPHEMERAL_PORT_MIN).step_by(BLOCK_PORTS).collect();
        bases.shuffle(&mut rand::rng());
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
        if end > EPHEMERAL_PORT_MIN {
            return None;
        }
        let blocks = (base..end)
            .step_by(BLOCK_PORTS)
            .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok())
            .collect::<Option<_>>()?;
        (base..end).all(is_free).then_some(Self { base, _blocks: blocks })
    }
}

pub(crate) fn is_free(port: u16) -> bool {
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
    fn a_range_with_a_port_in_use_is_passed_over() {
        let base = Ports::reserve(10).unwrap().base();
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, base + 9)).unwrap();
        assert!(Ports::reserve_at(base, 10).is_none());
    }
}
