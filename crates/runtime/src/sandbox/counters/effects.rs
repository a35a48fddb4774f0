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
use xxhash_rust::xxh3::xxh3_64;

use super::parsing::is_whole;

/// Of a name or a value, as a message shows it.
const SHOWN_CHARACTERS_MAX: usize = 200;
/// A longer description of a place is cut, and ends with a digest. Each item of a deep value has one.
const PLACE_BYTES_MAX: usize = 300;
/// A count shows among the first replacements, if there are more.
const REPLACEMENTS_MAX: usize = 4096;
const NAME_OF: &str = "the name of";

/// For the names of one kind of effect, which was written first.
type Order = HashMap<String, usize>;

pub(super) struct Effects {
    /// For each kind of effect, such as `key`, its names and their values.
    kinds: BTreeMap<&'static str, (Map<String, Json>, Order)>,
    keeps_order: bool,
}

/// Each place is known by its description. One that the other run lacks is in neither list.
#[derive(Default)]
pub(super) struct Comparison {
    /// The digests of their descriptions.
    same: HashSet<u64>,
    pub replaced: Replaced,
}

/// For each place, what each of the two runs has there.
pub(super) type Replaced = BTreeMap<String, [String; 2]>;

impl Effects {
    pub(super) fn new(keeps_order: bool) -> Self {
        Self { kinds: BTreeMap::new(), keeps_order }
    }

    pub(super) fn note(&mut self, kind: &'static str, name: String, value: Json) {
        let (values, order) = self.kinds.entry(kind).or_default();
        if self.keeps_order {
            order.insert(name.clone(), values.len());
        }
        values.insert(name, value);
    }

    pub(super) fn append(&mut self, kind: &'static str, name: &str, item: Json) {
        match self.kinds.get_mut(kind).and_then(|it| it.0.get_mut(name)?.as_array_mut()) {
            Some(items) => items.push(item),
            None => self.note(kind, name.to_owned(), vec![item].into()),
        }
    }

    pub(super) fn compare(&self, other: &Self) -> Comparison {
        let mut comparison = Comparison::default();
        for (kind, (ours, our_order)) in &self.kinds {
            if let Some((theirs, their_order)) = other.kinds.get(kind) {
                let orders = self.keeps_order.then_some([our_order, their_order]);
                comparison.members(&format!("the {kind}"), [ours, theirs], orders);
            }
        }
        comparison
    }
}

fn shown(value: &Json) -> String {
    value.to_string().chars().take(SHOWN_CHARACTERS_MAX).collect()
}

fn member_of(place: &str, name: &str) -> String {
    if name.is_empty() { place.to_owned() } else { cut(format!("{place} {}", shown(&name.into()))) }
}

fn item_of(place: &str, index: usize) -> String {
    cut(format!("{place}[{index}]"))
}

fn cut(place: String) -> String {
    if place.len() <= PLACE_BYTES_MAX {
        return place;
    }
    let start = &place[..place.floor_char_boundary(PLACE_BYTES_MAX / 2)];
    format!("{start}... ({:016x})", xxh3_64(place.as_bytes()))
}

impl Comparison {
    pub(super) fn is_same(&self, place: &str) -> bool {
        self.same.contains(&xxh3_64(place.as_bytes()))
    }

    fn keep(&mut self, place: &str) {
        self.same.insert(xxh3_64(place.as_bytes()));
    }

    fn replace(&mut self, place: String, change: [&Json; 2]) {
        if self.replaced.len() < REPLACEMENTS_MAX {
            self.replaced.insert(place, change.map(shown));
        }
    }

    fn values(&mut self, place: String, ours: &Json, theirs: &Json) {
        match (ours, theirs) {
            (Json::Object(ours), Json::Object(theirs)) => {
                self.members(&place, [ours, theirs], None)
            }
            (Json::Array(ours), Json::Array(theirs)) => self.items(&place, ours, theirs),
            _ if ours == theirs => self.keep(&place),
            // One run has used up its budget sooner, so nothing is known.
            _ if is_whole(ours) != is_whole(theirs) => {}
            _ => self.replace(place, [ours, theirs]),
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
            self.values(item_of(place, index), item, item);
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
                self.values(item_of(place, old), &ours[old], &theirs[new]);
            }
        }
    }

    fn members(
        &mut self,
        place: &str,
        [ours, theirs]: [&Map<String, Json>; 2],
        orders: Option<[&Order; 2]>,
    ) {
        let name_of = |name: &str| format!("{NAME_OF} {}", member_of(place, name));
        let mut lost = BTreeSet::new();
        for (name, value) in ours {
            if let Some(other) = theirs.get(name) {
                self.keep(&name_of(name));
                self.values(member_of(place, name), value, other);
            } else {
                lost.insert(name.as_str());
            }
        }
        let gained =
            Vec::from_iter(theirs.keys().filter(|it| !ours.contains_key(*it)).map(|it| &**it));
        // Otherwise a pair may be of two unrelated names, whose values differ for that reason.
        let are_all_paired = gained.len() == lost.len();
        let pairs = match orders.filter(|_| are_all_paired) {
            Some(orders) => {
                pair_by_order([Vec::from_iter(lost.iter().copied()), gained.clone()], orders)
            }
            None => None,
        };
        for (old, new) in pairs.unwrap_or_else(|| pair_by_start(lost, gained)) {
            self.replace(name_of(old), [&old.into(), &new.into()]);
            if are_all_paired {
                self.values(member_of(place, old), &ours[old], &theirs[new]);
            }
        }
    }
}

/// Pairs the names that two runs wrote in turn, if each pair has the same punctuation. By their
/// starts alone, `order:1:item:UUID` is as near to `order:2` as `order:1` is.
fn pair_by_order<'a>(
    mut names: [Vec<&'a str>; 2],
    orders: [&Order; 2],
) -> Option<Vec<(&'a str, &'a str)>> {
    // Random ids may have dashes and underscores anywhere.
    let marks = |name: &str| name.replace(|it: char| it.is_alphanumeric() || "-_".contains(it), "");
    for (names, order) in iter::zip(&mut names, orders) {
        names.sort_by_cached_key(|it| (marks(it), order.get(*it)));
    }
    let [lost, gained] = names;
    iter::zip(lost, gained).map(|it| (marks(it.0) == marks(it.1)).then_some(it)).collect()
}

/// The closest pairs first, so that a name which was only added takes no other's partner.
fn pair_by_start<'a>(
    mut lost: BTreeSet<&'a str>,
    mut gained: Vec<&'a str>,
) -> Vec<(&'a str, &'a str)> {
    gained.sort_by_cached_key(|new| Reverse(nearest(&lost, new).map(|it| shared_bytes(it, new))));
    let pair = |new| {
        let old = nearest(&lost, new)?;
        lost.remove(old);
        Some((old, new))
    };
    gained.into_iter().map_while(pair).collect()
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
