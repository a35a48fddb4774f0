//! Lines of an export or of the feed, gathered for one round of statements.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use leaseflow_protocol::history::{Gap, present};
use leaseflow_protocol::workflow::count_of;
use serde::Deserialize;
use serde_json::value::RawValue;

/// PostgreSQL's text cannot hold a NUL, so this stands before a name that is spelled as JSON instead.
const SPELLED: char = '␀';

/// A line of the feed.
#[derive(Deserialize)]
pub(super) struct Line {
    pub cursor: String,
    pub resolved: Option<String>,
    #[serde(rename = "wholeUntil")]
    pub whole_until: Option<String>,
    pub gap: Option<Gap>,
    at: Option<String>,
    workflow: Option<String>,
    id: Option<String>,
    deployment: Option<i64>,
    caller: Option<String>,
    #[serde(default)]
    changes: Vec<Change>,
}

/// One of its changes, or a line of an export.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Change {
    key: String,
    sort_key: Option<Box<RawValue>>,
    #[serde(default, deserialize_with = "present")]
    value: Option<Box<RawValue>>,
    expires_at_ms: Option<i64>,
    add: Option<i128>,
}

/// All that a batch does to one row.
#[derive(Debug, PartialEq)]
pub(super) enum Effect {
    Put(String, Option<i64>),
    Delete,
    Add(i128),
}

/// A row of the table `changes`: each column after the first, as text.
pub(super) type Logged = [Option<String>; 11];

#[derive(Default)]
pub(super) struct Batch {
    /// By key and sort key.
    pub effects: BTreeMap<[String; 2], Effect>,
    pub log: Vec<Logged>,
    /// Of the lines that it was made from.
    pub bytes: usize,
}

/// A name as PostgreSQL can hold it. No two are held alike.
pub(super) fn storable(name: String) -> String {
    match name.contains(['\0', SPELLED]) {
        true => format!("{SPELLED}{}", serde_json::Value::from(name)),
        false => name,
    }
}

fn text(json: Option<Box<RawValue>>) -> Option<String> {
    json.map(|json| Box::<str>::from(json).into())
}

impl Batch {
    pub(super) fn take_exported(&mut self, row: Change) {
        let name = [storable(row.key), text(row.sort_key).unwrap_or_default()];
        self.effects.extend(text(row.value).map(|it| (name, Effect::Put(it, row.expires_at_ms))));
    }

    pub(super) fn take_line(&mut self, line: Line, is_logged: bool) -> Result<()> {
        let [workflow, caller] = [line.workflow, line.caller].map(|name| name.map(storable));
        let upgrade = || anyhow!("the feed's lines have no time; upgrade every worker first");
        for Change { key, sort_key, value, expires_at_ms, add } in line.changes {
            let (name, value) = ([storable(key), text(sort_key).unwrap_or_default()], text(value));
            let logged = [
                Some(line.cursor.clone()),
                Some(line.at.clone().ok_or_else(upgrade)?),
                workflow.clone(),
                line.id.clone(),
                line.deployment.map(|it| it.to_string()),
                caller.clone(),
                Some(name[0].clone()),
                Some(name[1].clone()),
                value.clone(),
                expires_at_ms.map(|it| it.to_string()),
                add.map(|it| it.to_string()),
            ];
            self.log.extend(is_logged.then_some(logged));
            let effect = match (value, add) {
                (Some(value), _) => Effect::Put(value, expires_at_ms),
                (None, None) => Effect::Delete,
                (None, Some(add)) => added(self.effects.get(&name), add).ok_or_else(|| {
                    anyhow!("the feed adds to {:?}, which is no counter", name[0])
                })?,
            };
            self.effects.insert(name, effect);
        }
        Ok(())
    }
}

fn added(earlier: Option<&Effect>, add: i128) -> Option<Effect> {
    let count = match earlier {
        None => return Some(Effect::Add(add)),
        Some(Effect::Add(earlier)) => return Some(Effect::Add(earlier + add)),
        Some(Effect::Put(value, None)) => count_of(Some(value.as_bytes())).ok()?,
        // The feed adds to a key with a deadline only once that has passed.
        Some(Effect::Put(_, Some(_)) | Effect::Delete) => 0,
    };
    Some(Effect::Put((count + add).to_string(), None))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn effect_of(changes: &[&str]) -> Effect {
        let changes = Vec::from_iter(changes.iter().map(|it| format!(r#"{{"key":"k",{it}}}"#)));
        let line = format!(r#"{{"cursor":"c","at":"t","changes":[{}]}}"#, changes.join(","));
        let mut batch = Batch::default();
        batch.take_line(serde_json::from_str(&line).unwrap(), true).unwrap();
        assert_eq!(batch.log.len(), changes.len());
        batch.effects.pop_first().unwrap().1
    }

    #[test]
    fn a_rows_changes_come_to_one_effect() {
        let (put, add) = (|json: &str| Effect::Put(json.into(), None), r#""add":2"#);
        assert_eq!(effect_of(&[add, r#""add":-7"#]), Effect::Add(-5));
        assert_eq!(effect_of(&[r#""value":1e2"#, add]), put("102"));
        assert_eq!(effect_of(&[r#""value":9,"expiresAtMs":1"#, add]), put("2"));
        assert_eq!(effect_of(&[add, r#""deleted":true"#, add]), put("2"));
        assert_eq!(effect_of(&[add, r#""value":null"#]), put("null"));
        assert_eq!(effect_of(&[add, r#""deleted":true"#]), Effect::Delete);
    }
}
