//! Arrays, maps and sets, and iterating over them. Their sizes are fixed along one path.

use super::frame::unexpected;
use super::recorder::{Followed, Recorder, decline, known, throw};
use crate::trace::image::{Kind, Name, Root, Slot, Term, Yields};
use crate::trace::op::Math;

/// In a larger map or set, a path is for one key. Otherwise it has a guard for each entry.
const ENTRIES_COMPARED_MAX: usize = 16;

impl Recorder<'_, '_> {
    fn length(&self, array: Term) -> Followed<usize> {
        match &self.object(array)?.kind {
            Kind::Array(items) => Ok(items.len()),
            _ => decline("something else in place of an array"),
        }
    }

    fn item(&mut self, array: Term, index: usize) -> Followed {
        self.spend(1)?;
        let Some(Kind::Array(items)) = self.kind(array) else { return unexpected() };
        known(items.get(index).copied().unwrap_or(Term::Unknown))
    }

    pub(super) fn items(&mut self, array: Term) -> Followed<Vec<Term>> {
        (0..self.length(array)?).map(|index| self.item(array, index)).collect()
    }

    fn iterator(&mut self, class: Root, over: Term, method: &str) -> Term {
        let yields = match method {
            "keys" => Yields::Keys,
            "values" => Yields::Values,
            _ => Yields::Entries,
        };
        self.create(Kind::Iterator { class, over, yields, position: 0 }, class)
    }

    /// One whose `next` is the built-in.
    pub(super) fn iterator_of(&mut self, iterable: Term) -> Followed {
        self.object(iterable)?;
        let name = self.name(self.root(Root::SymbolIterator))?;
        // The interpreter may read it twice, which a getter would notice.
        let Some(Slot::Writable(method) | Slot::Constant(method)) = self.find(iterable, &name)?
        else {
            return decline("a custom iterator");
        };
        let iterator = self.call(known(method)?, iterable, &[])?;
        let next = self.get_named(iterator, "next")?;
        let owner = match self.kind(iterator) {
            Some(Kind::Iterator { class: Root::ArrayIterator, .. }) => "ArrayIterator",
            Some(Kind::Iterator { class: Root::MapIterator, .. }) => "MapIterator",
            Some(Kind::Iterator { class: Root::SetIterator, .. }) => "SetIterator",
            _ => "none",
        };
        if self.is_native(next, owner, "next") {
            Ok(iterator)
        } else {
            decline("a custom iterator")
        }
    }

    pub(super) fn advance(&mut self, iterator: Term) -> Followed<Option<Term>> {
        let Some(&Kind::Iterator { class, over, yields, position }) = self.kind(iterator) else {
            return unexpected();
        };
        let entry = match self.kind(over) {
            Some(Kind::Array(items)) => items.get(position).map(|item| [position.into(), *item]),
            Some(Kind::Collection { entries, .. }) => entries.get(position).copied(),
            _ => None,
        };
        let (over, position) = (entry.map_or(Term::Undefined, |_| over), position + 1);
        self.object_mut(iterator)?.kind = Kind::Iterator { class, over, yields, position };
        let Some([key, value]) = entry else { return Ok(None) };
        Ok(Some(match yields {
            Yields::Keys => known(key)?,
            Yields::Values => known(value)?,
            Yields::Entries => self.array(vec![known(key)?, known(value)?])?,
        }))
    }

    /// Begins a `for ... in`. Its state is a list of the object, and then the names to come, last first.
    pub(super) fn names_in(&mut self, object: Term) -> Followed {
        let mut ancestor = self.object(object)?.prototype;
        while ancestor != Term::Null {
            if !self.listing(ancestor)?.is_empty() {
                return decline("for ... in, over properties that are inherited");
            }
            self.spend(1)?;
            ancestor = self.object(ancestor)?.prototype;
        }
        let names = self.entries(object)?.into_iter().rev().map(|[name, _]| name);
        self.array([object].into_iter().chain(names).collect())
    }

    pub(super) fn next_name(&mut self, state: Term) -> Followed<Option<Term>> {
        loop {
            let Kind::Array(list) = &mut self.object_mut(state)?.kind else { return unexpected() };
            let [object, .., key] = list[..] else { return Ok(None) };
            list.pop();
            if self.name(key).and_then(|name| self.has(object, &name))? {
                return Ok(Some(key));
            }
        }
    }

    /// `Array.from`.
    pub(super) fn array_from(&mut self, source: Term, map: Term) -> Followed {
        if map != Term::Undefined && self.type_of(map)? != "function" {
            return throw();
        }
        let name = self.name(self.root(Root::SymbolIterator))?;
        let (iterator, length) = if self.has(source, &name)? {
            (Some(self.iterator_of(source)?), 0)
        } else {
            (None, self.get_named(source, "length").and_then(|it| self.pin_index(it))?)
        };
        let mut items = Vec::new();
        loop {
            let item = match iterator {
                Some(iterator) => self.advance(iterator)?,
                None if items.len() < length => Some(self.get_keyed(source, items.len().into())?),
                None => None,
            };
            let Some(item) = item else { return self.array(items) };
            items.push(match map {
                Term::Undefined => item,
                _ => self.call(map, Term::Undefined, &[item, items.len().into()])?,
            });
        }
    }

    /// Declines unless the methods that make an array from this one would make a plain one.
    fn require_plain_species(&mut self, array: Term) -> Followed<()> {
        let class = self.get_named(array, "constructor")?;
        let species = self.get_keyed(class, self.root(Root::SymbolSpecies))?;
        if class == species && self.is_native(class, "", "Array") {
            return Ok(());
        }
        decline("a class that extends Array")
    }

    /// Gives nothing for a method, or arguments, that it does not know.
    pub(super) fn array_method(
        &mut self,
        name: &str,
        this: Term,
        arguments: &[Term],
    ) -> Followed<Option<Term>> {
        let length = self.length(this)?;
        let takes_function =
            arguments.first().is_some_and(|it| self.type_of(*it).ok() == Some("function"));
        Ok(Some(match (name, arguments) {
            ("keys" | "values" | "entries", _) => self.iterator(Root::ArrayIterator, this, name),
            ("push", _) => {
                for (index, item) in (length as u32..).zip(arguments) {
                    if self.has(this, &Name::Index(index))? {
                        return decline("an index on a prototype");
                    }
                    self.define_value(this, Name::Index(index), *item)?;
                }
                (length + arguments.len()).into()
            }
            ("fill", &[item]) => {
                (0..length as u32)
                    .try_for_each(|index| self.set(this, Name::Index(index), item))?;
                this
            }
            ("includes" | "indexOf", &[wanted]) => {
                let are_alike =
                    if name == "includes" { Self::are_same } else { Self::are_identical };
                let items = self.items(this)?;
                match (name, self.position(&items, wanted, are_alike)?) {
                    ("includes", place) => Term::Boolean(place.is_some()),
                    (_, place) => place.map_or(Term::Const(-1.0), Term::from),
                }
            }
            ("slice", _) => {
                let mut bound = |place, usual| match arguments.get(place) {
                    None | Some(Term::Undefined) => Ok(usual),
                    Some(bound) => self.pin_index(*bound),
                };
                let (start, end) = (bound(0, 0)?, bound(1, length)?.min(length));
                self.require_plain_species(this)?;
                let items = (start..end).map(|index| self.item(this, index));
                items.collect::<Followed<_>>().and_then(|items| self.array(items))?
            }
            ("join", &[separator @ Term::String(_)]) => {
                let (empty, items) = (self.string(""), self.items(this)?);
                let shown = items.into_iter().map(|it| if it.is_nullish() { empty } else { it });
                self.concatenate(&shown.flat_map(|it| [separator, it]).skip(1).collect::<Vec<_>>())?
            }
            ("reduce", &[function, start]) if takes_function => {
                (0..length).try_fold(start, |sum, index| {
                    let item = self.item(this, index)?;
                    self.call(function, Term::Undefined, &[sum, item, index.into(), this])
                })?
            }
            (
                "forEach" | "map" | "filter" | "some" | "every" | "find" | "findIndex",
                &[function],
            ) if takes_function => self.visit(name, this, function)?,
            _ => return Ok(None),
        }))
    }

    fn visit(&mut self, method: &str, array: Term, function: Term) -> Followed {
        let (length, mut kept) = (self.length(array)?, Vec::new());
        if matches!(method, "map" | "filter") {
            self.require_plain_species(array)?;
        }
        for index in 0..length {
            let item = self.item(array, index)?;
            let result = self.call(function, Term::Undefined, &[item, index.into(), array])?;
            match method {
                "map" => kept.push(result),
                "filter" if self.is_truthy(result)? => kept.push(item),
                "some" if self.is_truthy(result)? => return Ok(Term::Boolean(true)),
                "every" if !self.is_truthy(result)? => return Ok(Term::Boolean(false)),
                "find" if self.is_truthy(result)? => return Ok(item),
                "findIndex" if self.is_truthy(result)? => return Ok(index.into()),
                _ => {}
            }
        }
        match method {
            "map" | "filter" => self.array(kept),
            "some" | "every" => Ok(Term::Boolean(method == "every")),
            "findIndex" => Ok(Term::Const(-1.0)),
            _ => Ok(Term::Undefined),
        }
    }

    fn position(
        &mut self,
        terms: &[Term],
        wanted: Term,
        are_alike: fn(&mut Self, Term, Term) -> Followed<bool>,
    ) -> Followed<Option<usize>> {
        for (place, term) in terms.iter().enumerate() {
            self.spend(1)?;
            if are_alike(self, known(*term)?, wanted)? {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// `new Map(source)` or `new Set(source)`.
    pub(super) fn collection(&mut self, is_set: bool, source: Term) -> Followed {
        let (prototype, adder) = if is_set { (Root::Set, "add") } else { (Root::Map, "set") };
        let collection = self.create(Kind::Collection { is_set, entries: Vec::new() }, prototype);
        if source.is_nullish() {
            return Ok(collection);
        }
        let adder = self.get_named(collection, adder)?;
        if self.type_of(adder)? != "function" {
            return throw();
        }
        let iterator = self.iterator_of(source)?;
        while let Some(item) = self.advance(iterator)? {
            let mut part = |index| self.get_from(item, &Name::Index(index), item);
            let arguments = if is_set { vec![item] } else { vec![part(0)?, part(1)?] };
            self.call(adder, collection, &arguments)?;
        }
        Ok(collection)
    }

    /// Gives nothing for a method that it does not know. None that it does removes an entry.
    pub(super) fn collection_method(
        &mut self,
        (is_of_set, name): (bool, &str),
        this: Term,
        [key, value]: [Term; 2],
    ) -> Followed<Option<Term>> {
        let entries = match &self.object(this)?.kind {
            Kind::Collection { is_set, entries } if *is_set == is_of_set => entries.clone(),
            _ => return throw(),
        };
        self.spend(entries.len() / 8)?;
        let class = if is_of_set { Root::SetIterator } else { Root::MapIterator };
        let key = match name {
            "size" => return Ok(Some(entries.len().into())),
            "keys" | "values" | "entries" => return Ok(Some(self.iterator(class, this, name))),
            "get" | "has" | "set" | "add" => self.as_key(key, entries.len())?,
            _ => return Ok(None),
        };
        let keys: Vec<Term> = entries.iter().map(|entry| entry[0]).collect();
        let place = self.position(&keys, key, Self::are_same)?;
        match name {
            "get" => {
                return place.map_or(Ok(Term::Undefined), |it| known(entries[it][1])).map(Some);
            }
            "has" => return Ok(Some(Term::Boolean(place.is_some()))),
            _ => {}
        }
        if let Kind::Collection { entries, .. } = &mut self.object_mut(this)?.kind {
            let entry = [key, if is_of_set { key } else { value }];
            match place {
                Some(place) => entries[place] = entry,
                None => entries.push(entry),
            }
        }
        Ok(Some(this))
    }

    fn as_key(&mut self, key: Term, entries: usize) -> Followed {
        if key.is_number() {
            // This makes -0 into 0.
            self.math(Math::Add, key, 0.into())
        } else if key.is_string() && entries > ENTRIES_COMPARED_MAX {
            self.pin_text(key).map(|text| self.string(&text))
        } else {
            Ok(key)
        }
    }
}
