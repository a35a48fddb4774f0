//! Trees against a `BTreeMap`, with every run starting from no keys.

use std::collections::BTreeMap;

use leaseflow_protocol::collection::{Entry, Range, SortKey};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::workflow::{SortedCall, Stop};
use leaseflow_protocol::{Key, Space, Value};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::Serialize;
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::page::{Child, EVERYTHING, Page, bounds_of, page_name};
use super::tree::Shape;
use super::{Collections, Walk, entries_in, is_sound_page};
use crate::transaction::{Cell, Transaction};

const FOUR: Shape = Shape { items_max: 4, ..Shape::USUAL };
const NAMES: [&str; 2] = ["rides", "rides/0"];

/// The order that it derives is the promised one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(untagged)]
enum Part {
    Number(i64),
    Text(String),
}

type Model = BTreeMap<(&'static str, Vec<Part>), u8>;

#[derive(Clone, Debug, Serialize)]
struct Options {
    from: Option<Vec<Part>>,
    to: Option<Vec<Part>>,
    prefix: Option<Vec<Part>>,
    after: Option<Vec<Part>>,
    reverse: bool,
    limit: usize,
}

#[derive(Clone, Debug)]
enum Call {
    Put(Vec<Part>, u8),
    Delete(Vec<Part>),
    Get(Vec<Part>),
    Range(Options),
}

/// Runs of puts and deletes are what grow a tree by levels, and empty it again.
fn calls() -> impl Strategy<Value = Vec<Call>> {
    let part = || prop_oneof![4 => (-9..40_i64).prop_map(Part::Number), 1 => "[a\0é]{0,2}".prop_map(Part::Text)];
    let key = || prop_oneof![vec(part(), 1), vec(part(), 1..4)];
    let bounds = [(); 4].map(|()| option::weighted(0.3, key()));
    let options = (bounds, any::<bool>(), 1..60_usize).prop_map(
        |([from, to, prefix, after], reverse, limit)| {
            vec![Call::Range(Options { from, to, prefix, after, reverse, limit })]
        },
    );
    let span = || {
        (-40..80_i64, 1..120_i64)
            .prop_map(|(first, count)| (first..first + count).map(|it| vec![Part::Number(it)]))
    };
    prop_oneof![
        3 => (key(), any::<u8>()).prop_map(|(key, value)| vec![Call::Put(key, value)]),
        2 => key().prop_map(|key| vec![Call::Delete(key)]),
        2 => key().prop_map(|key| vec![Call::Get(key)]),
        4 => options,
        1 => span().prop_map(|keys| keys.map(|key| Call::Put(key, 0)).collect()),
        2 => span().prop_map(|keys| keys.map(Call::Delete).collect()),
    ]
}

fn sort_key(key: impl Serialize) -> SortKey {
    SortKey::parse(&serde_json::to_vec(&key).unwrap()).unwrap()
}

fn put(key: impl Serialize, value: impl Serialize) -> SortedCall {
    SortedCall::Put(Entry::new(sort_key(key), json!(value).to_string().into()).unwrap())
}

fn range(options: impl Serialize) -> SortedCall {
    SortedCall::Range(Range::parse(&serde_json::to_vec(&options).unwrap()).unwrap())
}

impl Call {
    fn real(&self) -> SortedCall {
        match self {
            Self::Put(key, value) => put(key, value),
            Self::Delete(key) => SortedCall::Delete(sort_key(key)),
            Self::Get(key) => SortedCall::Get(sort_key(key)),
            Self::Range(options) => range(options),
        }
    }

    fn expected(&self, name: &'static str, model: &mut Model) -> Option<Json> {
        match self {
            Self::Put(key, value) => model.insert((name, key.clone()), *value).and(None),
            Self::Delete(key) => model.remove(&(name, key.clone())).and(None),
            Self::Get(key) => model.get(&(name, key.clone())).map(|value| json!(value)),
            Self::Range(Options { from, to, prefix, after, reverse, limit }) => {
                let is_in = |key: &Vec<Part>| {
                    from.as_ref().is_none_or(|from| key >= from)
                        && to.as_ref().is_none_or(|to| key < to)
                        && prefix.as_ref().is_none_or(|prefix| key.starts_with(prefix))
                        && after
                            .as_ref()
                            .is_none_or(|it| if *reverse { key < it } else { key > it })
                };
                let found = model.iter().filter(|((of, key), _)| *of == name && is_in(key));
                let mut entries = Vec::from_iter(
                    found.map(|((_, key), value)| json!({"key": key, "value": value})),
                );
                if *reverse {
                    entries.reverse();
                }
                entries.truncate(*limit);
                Some(match entries.get(limit - 1) {
                    Some(last) => json!({"entries": entries, "next": last["key"]}),
                    None => json!({"entries": entries}),
                })
            }
        }
    }
}

fn collections(salt: u32) -> Collections {
    Collections::new(&View { salt, ..View::default() })
}

/// With its incarnation's salt.
#[derive(Clone, Default)]
struct Store(BTreeMap<Key, Value>, u32);

impl Store {
    /// Gathers just what the last run wanted, until one commits. Gives its results, and the rounds.
    fn run(
        &mut self,
        shape: Shape,
        speculates: bool,
        calls: &[(&str, SortedCall)],
    ) -> (Vec<Option<Json>>, usize) {
        let mut cells = Vec::new();
        for rounds in 0..1000 {
            let gathered = Vec::from_iter(0..cells.len());
            let mut keys = Transaction::new(&mut cells, &gathered);
            keys.speculate(speculates, None);
            let mut collections = collections(self.1);
            collections.shape = shape;
            let call =
                |(name, call): &(&str, SortedCall)| collections.call(&mut keys, name, call.clone());
            let results: Result<Vec<_>, Stop> = calls.iter().map(call).collect();
            let results = results.and_then(|it| collections.flush(&mut keys).map(|()| it));
            assert_eq!(keys.passed_limit(), None);
            if keys.has_missed() {
                let wants = keys.wants().into_iter();
                cells = Vec::from_iter(wants.map(|want| Cell {
                    writable: want.exclusive,
                    ..Cell::held(want.key.clone(), self.0.get(&want.key).cloned())
                }));
                continue;
            }
            keys.commit();
            for Cell { key, value, .. } in cells {
                match value {
                    Some(value) => self.0.insert(key, value),
                    None => self.0.remove(&key),
                };
            }
            let parse = |json: Option<Value>| json.map(|it| serde_json::from_slice(&it).unwrap());
            return (results.unwrap().into_iter().map(parse).collect(), rounds);
        }
        panic!("it never stops missing")
    }

    /// Checks the pages from `key` down, and counts them and their entries.
    fn check(
        &self,
        name: &str,
        key: &Key,
        floor: usize,
        (start, end): (&[u8], &[u8]),
    ) -> [usize; 2] {
        let page = Page(self.0[key].clone());
        let (items, _) = page.items(EVERYTHING);
        assert!(is_sound_page(&page.0) && (floor..=FOUR.items_max).contains(&items.len()));
        let mut bounded = items.iter().skip(usize::from(page.height() > 0));
        assert!(bounded.all(|(key, _)| (start..end).contains(key)));
        let mut counts = [1, entries_in(&page.0).count()];
        for (place, (_, child)) in items.iter().enumerate().filter(|_| page.height() > 0) {
            let Child { id, floor } = Child::decode(child);
            let bounds = bounds_of(&items, place, (start, end));
            let below = self.check(
                name,
                &Key::new(Space::Page, &page_name(name, id)),
                floor.into(),
                bounds,
            );
            counts = [counts[0] + below[0], counts[1] + below[1]];
        }
        counts
    }

    /// Its entries, as an export finds them.
    fn exported(&self, name: &str) -> Vec<(i64, Json)> {
        let root = self.0.get(&Key::user(name)).map(|root| (name.to_owned(), root.clone()));
        let (mut walk, mut leaves) = (Walk::below(root.as_slice()), Vec::from_iter(root));
        while walk.wanted().next().is_some() {
            let pages = walk.wanted().take(3).map(|key| self.0.get(&key).cloned()).collect();
            leaves.extend(walk.take(pages));
        }
        let parse = |json: &[u8]| serde_json::from_slice::<Json>(json).unwrap();
        let entries = leaves.iter().flat_map(|(_, leaf)| entries_in(leaf));
        let mut entries =
            Vec::from_iter(entries.map(|(key, it)| (parse(&key)[0].as_i64().unwrap(), parse(it))));
        entries.sort_by_key(|(number, _)| *number);
        entries
    }

    fn levels(&self, name: &str) -> usize {
        self.0.get(&Key::user(name)).map_or(0, |root| Page(root.clone()).height().into()) + 1
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 400, ..Default::default() })]

    #[test]
    fn collections_match_a_sorted_map(
        turns in vec((vec((prop::sample::select(&NAMES), calls()), 1..5), any::<bool>()), 1..50)
    ) {
        let (mut store, mut model) = (Store::default(), Model::new());
        for (calls, speculates) in turns {
            let calls = Vec::from_iter(calls.iter().flat_map(|(name, calls)| calls.iter().map(|call| (*name, call))));
            let real = Vec::from_iter(calls.iter().map(|(name, call)| (*name, call.real())));
            let (results, rounds) = store.run(FOUR, speculates, &real);
            let expected = calls.iter().map(|(name, call)| call.expected(name, &mut model));
            prop_assert_eq!(results, Vec::from_iter(expected));
            if let [(name, Call::Range(_) | Call::Get(_))] = calls[..] {
                prop_assert!(rounds <= store.levels(name), "a read takes a round for each level");
            }
            let roots = NAMES.iter().filter(|name| store.0.contains_key(&Key::user(name)));
            let counts = roots.map(|name| store.check(name, &Key::user(name), 1, (&[], Range::END)));
            let counts = counts.fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
            prop_assert_eq!(counts, [store.0.len(), model.len()], "no page is orphaned");
        }
    }

    /// Spans are few, so that the same pages are split again, and their ids come again.
    #[test]
    fn so_does_one_whose_pages_go_back_each_to_a_moment_of_its_own(
        turns in vec((0..8_i64, 1..9_i64, 1..4_usize, any::<bool>(), option::weighted(0.08, any::<u64>())), 20..70)
    ) {
        let (mut store, mut past, mut model) = (Store::default(), Vec::new(), BTreeMap::new());
        for (turn, (first, count, step, is_put, loss)) in turns.into_iter().enumerate() {
            past.push(store.clone());
            if let Some(seed) = loss {
                let moment = |key: &Key| xxh3_64_with_seed(key.encoded(), seed) as usize;
                let mut versions = BTreeMap::<&Key, Vec<_>>::new();
                for (key, page) in past.iter().flat_map(|it| &it.0) {
                    versions.entry(key).or_insert_with(|| vec![None]).push(Some(page.clone()));
                }
                let choose = |(key, all): (&Key, Vec<Option<Value>>)| {
                    Some((key.clone(), all[moment(key) % all.len()].clone()?))
                };
                store = Store(versions.into_iter().filter_map(choose).collect(), store.1 + 1);
                model = BTreeMap::from_iter(store.exported("c"));
            }
            let mut calls = Vec::new();
            for number in (first * 12..(first + count) * 12).step_by(step) {
                calls.push(("c", if is_put { put([number], turn) } else { SortedCall::Delete(sort_key([number])) }));
                if is_put { model.insert(number, json!(turn)) } else { model.remove(&number) };
            }
            store.run(FOUR, true, &calls);
            let (found, _) = store.run(FOUR, true, &[("c", range(json!({"limit": 1000})))]);
            let entries = model.iter().map(|(number, value)| json!({"key": [number], "value": value}));
            prop_assert_eq!(found, [Some(json!({"entries": Vec::from_iter(entries)}))]);
            prop_assert_eq!(store.exported("c"), Vec::from_iter(model.clone()));
            prop_assert!(store.0.values().all(|page| is_sound_page(page)), "a backup takes every page");
        }
    }
}

#[test]
fn the_longest_range_is_whole_though_each_entry_is_alone_in_its_leaf_and_its_parent() {
    let mut store = Store::default();
    for numbers in [0..8000, 8000..16_000] {
        let puts = numbers.clone().map(|number| ("c", put([number], "x".repeat(100))));
        store.run(FOUR, true, &Vec::from_iter(puts));
        let deletes =
            numbers.filter(|it| it % 16 > 0).map(|it| ("c", SortedCall::Delete(sort_key([it]))));
        store.run(FOUR, true, &Vec::from_iter(deletes));
    }
    let (pages, rounds) = store.run(FOUR, true, &[("c", range(json!({"limit": 1000})))]);
    assert_eq!(pages[0].as_ref().unwrap()["entries"].as_array().unwrap().len(), 1000);
    assert!(store.0.len() > 2000 && rounds == store.levels("c"));
}

#[test]
fn an_entry_of_a_page_that_is_not_at_hand_is_guessed_to_be_like_the_last() {
    let mut store = Store::default();
    store.run(FOUR, true, &Vec::from_iter((1..9).map(|number| ("c", put([number], number)))));
    store.0.retain(|_, page| entries_in(page).all(|(_, value)| value != b"8"));
    let mut cells = Vec::from_iter(store.0.into_iter().map(|(key, it)| Cell::held(key, Some(it))));
    let gathered = Vec::from_iter(0..cells.len());
    let mut keys = Transaction::new(&mut cells, &gathered);
    keys.speculate(true, None);
    let mut collections = collections(0);
    let found = [1, 0, 2, 8].map(|number| {
        let found = collections.call(&mut keys, "c", SortedCall::Get(sort_key([number])));
        (found.unwrap().map(|json| json[0] - b'0'), keys.has_missed())
    });
    assert_eq!(found, [(Some(1), false), (None, false), (Some(2), false), (Some(2), true)]);
}

/// The feed has every put and delete, and orders runs by the keys that they write.
#[test]
fn a_put_or_a_delete_that_changes_nothing_still_writes_its_leaf() {
    let delete = SortedCall::Delete(sort_key([99]));
    for (entries, call) in [(0, delete.clone()), (1, delete.clone()), (9, delete), (9, put([1], 0))]
    {
        let mut store = Store::default();
        store.run(FOUR, true, &Vec::from_iter((0..entries).map(|it| ("c", put([it], 0)))));
        let mut cells = vec![Cell::held(Key::user("c"), store.0.remove(&Key::user("c")))];
        cells.extend(store.0.into_iter().map(|(key, page)| Cell::held(key, Some(page))));
        let (gathered, mut collections) = (Vec::from_iter(0..cells.len()), collections(0));
        let mut keys = Transaction::new(&mut cells, &gathered);
        collections.call(&mut keys, "c", call).and_then(|_| collections.flush(&mut keys)).unwrap();
        keys.commit();
        assert_eq!(cells.iter().filter(|cell| cell.writes > 0).count(), 1);
    }
}

#[test]
fn a_parent_that_an_earlier_release_put_out_of_order_keeps_every_entry_within_its_bounds() {
    let keys = Vec::from_iter((0..60).map(|number| sort_key([number])));
    // The fourth leaf was from 40 on, had lower entries, and was split among them.
    let leaves = [[0, 1], [20, 21], [30, 31], [2, 3], [4, 5], [6, 40], [50, 51]];
    let (mut store, mut children) = (Store::default(), Vec::new());
    for (id, leaf) in (0..).zip(leaves) {
        let page = Page::new(0, &leaf.map(|it| (keys[it].encoded(), &b"0"[..])));
        store.0.insert(Key::new(Space::Page, &page_name("c", id)), page.0);
        children.push((if id == 3 { 40 } else { leaf[0] }, Child::with_items(id, 2).encode()));
    }
    let root = Vec::from_iter(children.iter().map(|(start, it)| (keys[*start].encoded(), &it[..])));
    store.0.insert(Key::user("c"), Page::new(1, &root).0);
    assert!(store.0.values().all(|page| is_sound_page(page)));
    let numbers = |store: &Store| Vec::from_iter(store.exported("c").into_iter().map(|it| it.0));
    assert_eq!(numbers(&store), [0, 1, 20, 21, 30, 31, 40, 50, 51]);
    for number in 0..60 {
        store.run(FOUR, true, &[("c", put([number], 1))]);
        let get = [("c", SortedCall::Get(sort_key([number])))];
        assert_eq!(store.run(FOUR, true, &get).0, [Some(json!(1))]);
    }
    assert_eq!(numbers(&store), Vec::from_iter(0..60));
}

/// A parent may still name a page that the store has lost.
#[test]
fn a_new_page_never_takes_a_name_of_an_earlier_incarnation() {
    let puts = Vec::from_iter((0..50).map(|number| ("c", put([number], 0))));
    let [first, second] = [1, 2].map(|salt| {
        let mut store = Store(BTreeMap::new(), salt);
        store.run(FOUR, true, &puts);
        store.0
    });
    assert!(first.len() > 1);
    assert!(first.keys().filter(|key| second.contains_key(key)).eq([&Key::user("c")]));
}

#[test]
fn a_new_page_never_takes_the_name_of_one_in_use() {
    let puts = Vec::from_iter((0..5).map(|number| ("c", put([number], 0))));
    let (mut first, mut second) = (Store::default(), Store::default());
    first.run(FOUR, true, &puts);
    first.0.remove(&Key::user("c"));
    second.0.extend(first.0.keys().map(|key| (key.clone(), "taken".into())));
    second.run(FOUR, true, &puts);
    assert!(first.0.keys().all(|key| second.0[key] == "taken".into()));
    assert_eq!(second.check("c", &Key::user("c"), 1, (&[], Range::END)), [3, 5]);
}

#[test]
fn a_tree_whose_pages_share_their_children_is_not_walked_by_every_path() {
    const HEIGHT: u8 = 63;
    let mut cells = Vec::from_iter((0..=HEIGHT).map(|height| {
        let child = Child::with_items(u64::from(height).wrapping_sub(1), 2).encode();
        // Each page's bounds leave room for both of its children.
        let page = Page::new(height, &[(&[], &child), (&[1, height], &child)]).0;
        let key = match height {
            HEIGHT => Key::user("c"),
            _ => Key::new(Space::Page, &page_name("c", height.into())),
        };
        Cell::held(key, is_sound_page(&page).then_some(page))
    }));
    let gathered = Vec::from_iter(0..cells.len());
    let mut keys = Transaction::new(&mut cells, &gathered);
    let found = collections(0).call(&mut keys, "c", range(json!({})));
    assert_eq!((found, keys.has_missed()), (Ok(Some(r#"{"entries":[]}"#.into())), false));
}

#[test]
fn pages_keep_their_names_and_bytes() {
    let mut store = Store::default();
    let puts = [json!([-1]), json!([2, "a"]), json!([2, "b"])].map(|key| ("c", put(key, 7)));
    store.run(Shape { items_max: 2, ..FOUR }, true, &puts);
    let pages = store.0.iter().map(|(key, page)| format!("{key:?} {page:?}\n"));
    assert_eq!(String::from_iter(pages), include_str!("golden.txt"));
    for page in store.0.values() {
        assert!(!is_sound_page(&page[..page.len() - 1]) && !is_sound_page(&page[..2]));
    }
}
