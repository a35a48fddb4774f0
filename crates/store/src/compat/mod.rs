//! Reading what earlier releases stored. See [`leaseflow_protocol::compat`].

#[cfg(test)]
mod golden;
pub mod v19;
