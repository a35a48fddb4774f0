//! Reading what earlier releases stored. See [`leaseflow_protocol::compat`].

#[cfg(test)]
mod golden;
pub(crate) mod v19;
