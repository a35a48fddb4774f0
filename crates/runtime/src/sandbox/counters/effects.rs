//! What a run did, and where another run did something else in its place.
//!
//! Only a replacement is a difference. A run that leaves something out, adds something or writes in
//! another order, as one with a memo or a buffer may, has replaced nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::mem::{Discriminant, discriminant};

use foldhash::{HashMap, HashSet};
use serde_json::{Map, Value as Json};

/// Of a name or a value, as a message shows it.
const SHOWN_CHARACTERS_MAX: usize = 200;
const NAME_OF: &str = "the name of";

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
            (Json::Array(ours), Json::Array(theirs)) => self.items(&place, ours, theirs),
            _ if ours == theirs => _ = self.same.insert(place),
            _ => _ = self.replaced.insert(place, [shown(ours), shown(theirs)]),
        }
    }

    /// An item that both have is the same wherever it is. The others replace each other only if
    /// each list has as many of them, of one shape, between the same kept items.
    fn items(&mut self, place: &str, ours: &[Json], theirs: &[Json]) {
        let mut spare = HashMap::<&Json, Vec<usize>>::default();
        let mut are_kept = [vec![true; ours.len()], vec![true; theirs.len()]];
        for (index, item) in theirs.iter().enumerate().rev() {
            if ours.get(index) != Some(item) {
                are_kept[1][index] = false;
                spare.entry(item).or_default().push(index);
            }
        }
        for (index, item) in ours.iter().enumerate() {
            if theirs.get(index) != Some(item) {
                let Some(moved) = spare.get_mut(item).and_then(Vec::pop) else {
                    are_kept[0][index] = false;
                    continue;
                };
                are_kept[1][moved] = true;
            }
            self.values(format!("{place}[{index}]"), item, item);
        }
        let mut gaps = HashMap::<_, [Vec<usize>; 2]>::default();
        for (side, items) in [ours, theirs].into_iter().enumerate() {
            let mut kept = 0;
            for (index, item) in items.iter().enumerate() {
                if are_kept[side][index] {
                    kept += 1;
                } else {
                    gaps.entry((kept, shape(item))).or_default()[side].push(index);
                }
            }
        }
        for [lost, gained] in gaps.into_values().filter(|it| it[0].len() == it[1].len()) {
            for (old, new) in iter::zip(lost, gained) {
                self.values(format!("{place}[{old}]"), &ours[old], &theirs[new]);
            }
        }
    }

    fn members(&mut self, place: &str, ours: &Map<String, Json>, theirs: &Map<String, Json>) {
        let name_of = |name: &str| format!("{NAME_OF} {}", member_of(place, name));
        let mut lost = BTreeSet::new();
        for (name, value) in ours {
            if let Some(other) = theirs.get(name) {
                self.same.insert(name_of(name));
                self.values(member_of(place, name), value, other);
            } else {
                lost.insert(name.as_str());
            }
        }
        let mut gained = Vec::from_iter(theirs.keys().filter(|it| !ours.contains_key(*it)));
        // The closest pairs first, so that a name which was only added takes no other's partner.
        gained
            .sort_by_cached_key(|new| Reverse(nearest(&lost, new).map(|it| shared_bytes(it, new))));
        // Otherwise a pair may be of two unrelated names, whose values differ for that reason.
        let are_all_paired = gained.len() == lost.len();
        for new in gained {
            let Some(old) = nearest(&lost, new) else { return };
            lost.remove(old);
            self.replaced.insert(name_of(old), [old, new].map(|it| shown(&it.into())));
            if are_all_paired {
                self.values(member_of(place, old), &ours[old], &theirs[new]);
            }
        }
    }
}

/// A value's type, and the names of its members.
fn shape(value: &Json) -> (Discriminant<Json>, BTreeSet<&String>) {
    (discriminant(value), value.as_object().into_iter().flat_map(Map::keys).collect())
}

pub(super) fn differs_in_digits([one, other]: &[String; 2]) -> bool {
    one.bytes().filter(u8::is_ascii_digit).ne(other.bytes().filter(u8::is_ascii_digit))
}

/// Whether a run that has `later` in the place of a name wrote another kind of record, as one does
/// on another branch. `declined:o-7` is not what follows `receipt:1`, which counts on to `receipt:2`.
pub(super) fn is_of_another_kind(place: &str, [name, next]: &[String; 2], later: &str) -> bool {
    let [name, next, later] = [name.as_str(), next.as_str(), later]
        .map(|it| Vec::from_iter(it.split(|it: char| !it.is_alphanumeric())));
    let shared = |other: &[&str]| iter::zip(&name, other).take_while(|(a, b)| a == b).count();
    let at = shared(&later);
    let (Some(ours), Some(theirs)) = (name.get(at), later.get(at)) else { return false };
    let are_words = ours.len().max(theirs.len()) > 2
        && ours.chars().chain(theirs.chars()).all(char::is_alphabetic);
    // As `AAB-1` follows `AAA-1`, where a key hands out the letters.
    let is_next_series = ours.len() == theirs.len() && name[at + 1..] == later[at + 1..];
    place.starts_with(NAME_OF) && at < shared(&next) && are_words && !is_next_series
}

/// How long the start is that both have.
pub(super) fn shared_bytes(one: &str, other: &str) -> usize {
    iter::zip(one.bytes(), other.bytes()).take_while(|(one, other)| one == other).count()
}

/// The name that begins most as `name` does.
fn nearest<'a>(names: &BTreeSet<&'a str>, name: &'a str) -> Option<&'a str> {
    let neighbours = [names.range(name..).next(), names.range(..name).next_back()];
    neighbours.into_iter().flatten().copied().max_by_key(|it| shared_bytes(it, name))
}
