//! What a run did, and where another run did something else in its place.
//!
//! Only a replacement is a difference. A run that leaves something out, adds something or writes in
//! another order, as one with a memo or a buffer may, has replaced nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use foldhash::HashSet;
use serde_json::{Map, Value as Json};

/// Of a name or a value, as a message shows it.
const SHOWN_CHARACTERS_MAX: usize = 200;

/// For each kind of effect, such as `key`, its names and their values.
#[derive(Clone, Default)]
pub(super) struct Effects(pub BTreeMap<&'static str, Map<String, Json>>);

/// Each place is known by its description. One that the other run lacks is in neither list.
#[derive(Default)]
pub(super) struct Comparison {
    pub same: HashSet<String>,
    pub replaced: Replaced,
}

/// For each place, what each of the two runs has there.
pub(super) type Replaced = BTreeMap<String, [String; 2]>;

impl Effects {
    pub(super) fn compare(&self, other: &Self) -> Comparison {
        let mut comparison = Comparison::default();
        for (kind, ours) in &self.0 {
            if let Some(theirs) = other.0.get(kind).filter(|it| !it.is_empty()) {
                comparison.members(&format!("the {kind}"), ours, theirs);
            }
        }
        comparison
    }
}

fn shown(value: &Json) -> String {
    value.to_string().chars().take(SHOWN_CHARACTERS_MAX).collect()
}

fn member_of(place: &str, name: &str) -> String {
    if name.is_empty() { place.to_owned() } else { format!("{place} {}", shown(&name.into())) }
}

impl Comparison {
    fn values(&mut self, place: String, ours: &Json, theirs: &Json) {
        match (ours, theirs) {
            (Json::Object(ours), Json::Object(theirs)) => self.members(&place, ours, theirs),
            (Json::Array(ours), Json::Array(theirs)) => {
                for (index, (ours, theirs)) in iter::zip(ours, theirs).enumerate() {
                    self.values(format!("{place}[{index}]"), ours, theirs);
                }
            }
            _ if ours == theirs => _ = self.same.insert(place),
            _ => _ = self.replaced.insert(place, [shown(ours), shown(theirs)]),
        }
    }

    fn members(&mut self, place: &str, ours: &Map<String, Json>, theirs: &Map<String, Json>) {
        let name_of = |name: &str| format!("the name of {}", member_of(place, name));
        let mut lost = BTreeSet::new();
        for (name, value) in ours {
            if let Some(other) = theirs.get(name) {
                self.same.insert(name_of(name));
                self.values(member_of(place, name), value, other);
            } else {
                lost.insert(name.as_str());
            }
        }
        let gained = Vec::from_iter(theirs.keys().filter(|it| !ours.contains_key(*it)));
        // Otherwise a pair may be of two unrelated names, whose values differ for that reason.
        let are_all_paired = gained.len() == lost.len();
        for new in gained {
            let Some(old) = take_nearest(&mut lost, new) else { return };
            self.replaced.insert(name_of(old), [old, new].map(|it| shown(&it.into())));
            if are_all_paired {
                self.values(member_of(place, old), &ours[old], &theirs[new]);
            }
        }
    }
}

/// How long the start is that both have.
pub(super) fn shared_bytes(one: &str, other: &str) -> usize {
    iter::zip(one.bytes(), other.bytes()).take_while(|(one, other)| one == other).count()
}

/// Removes the name that begins most as `name` does.
fn take_nearest<'a>(names: &mut BTreeSet<&'a str>, name: &'a str) -> Option<&'a str> {
    let neighbours = [names.range(name..).next(), names.range(..name).next_back()];
    let nearest =
        neighbours.into_iter().flatten().copied().max_by_key(|it| shared_bytes(it, name))?;
    names.take(nearest)
}
