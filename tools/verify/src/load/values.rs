//! The keys of a cluster as an export gives them, and how two such sets differ.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use leaseflow_client::Download;
use serde::Deserialize;
use serde_json::{Deserializer, Value};

/// By key, and then by sort key.
pub(crate) type Values = BTreeMap<(String, String), Value>;

/// A change in the feed, or a line of an export.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Change {
    pub key: String,
    #[serde(default)]
    pub sort_key: Value,
    pub value: Option<Value>,
    pub add: Option<i64>,
    expires_at_ms: Option<u64>,
}

/// Leaves out keys with a deadline, which may pass between two exports.
pub(crate) async fn read(export: Download) -> Result<Values> {
    let (lines, mut values) = (export.try_collect::<Vec<_>>().await?.concat(), Values::new());
    for line in Deserializer::from_slice(&lines).into_iter() {
        if let Change { key, sort_key, value, expires_at_ms: None, .. } = line? {
            values.insert((key, sort_key.to_string()), value.unwrap_or_default());
        }
    }
    Ok(values)
}

pub(crate) fn ensure_same(copy: &Values, original: &Values) -> Result<()> {
    match original.keys().chain(copy.keys()).find(|name| copy.get(name) != original.get(name)) {
        Some(name) => {
            bail!("{name:?} is {:?}, and should be {:?}", copy.get(name), original.get(name))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_may_not_lack_add_or_change_a_value() {
        let with = |value: u32| Values::from([(("a".into(), "null".into()), value.into())]);
        assert!(ensure_same(&with(1), &with(1)).is_ok());
        assert!(ensure_same(&with(2), &with(1)).is_err());
        assert!(ensure_same(&Values::new(), &with(1)).is_err());
        assert!(ensure_same(&with(1), &Values::new()).is_err());
    }
}
