//! The functions in C and Rust that the recorder knows. Any other is declined.

use super::recorder::{Followed, Recorder, decline, throw};
use crate::sorted::SortedMethod;
use crate::trace::image::{Kind, Term};
use crate::trace::op::{Math, NumberTest, Op};

/// The first arguments, with `undefined` for any that are missing.
fn first<const N: usize>(arguments: &[Term]) -> [Term; N] {
    std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(Term::Undefined))
}

impl Recorder<'_, '_> {
    pub(super) fn call_native(
        &mut self,
        owner: &str,
        name: &str,
        this: Term,
        arguments: &[Term],
    ) -> Followed {
        let result = match owner {
            "host" => self.host_function(name, arguments)?,
            "" => self.global_function(name, arguments)?,
            "Math" | "Number" => self.number_function(name, arguments)?,
            "Array.prototype" => self.array_method(name, this, arguments)?,
            "String.prototype" if this.is_string() => self.string_method(name, this, arguments)?,
            "Map.prototype" => self.collection_method((false, name), this, first(arguments))?,
            "Set.prototype" => self.collection_method((true, name), this, first(arguments))?,
            _ => self.other_function((owner, name), this, arguments)?,
        };
        match (result, owner) {
            (Some(result), _) => Ok(result),
            (None, "") => decline(name),
            (None, "host") => decline(match name {
                "refuse" => "arguments that the schema refuses".to_owned(),
                "random" | "randomBytes" => "a random number".to_owned(),
                "isLogging" => "console output".to_owned(),
                _ => format!("the built-in `{name}`"),
            }),
            (None, _) => decline(format!("{owner}.{name}")),
        }
    }

    pub(super) fn construct_native(&mut self, name: &str, arguments: &[Term]) -> Followed {
        match name {
            "Array" => self.call_native("", name, Term::Undefined, arguments),
            "Map" | "Set" => self.collection(name == "Set", first::<1>(arguments)[0]),
            _ => decline(name),
        }
    }

    fn global_function(&mut self, name: &str, arguments: &[Term]) -> Followed<Option<Term>> {
        Ok(Some(match (name, arguments) {
            ("Array", &[length]) => {
                let length = self.pin_index(length)?;
                self.array(vec![Term::Unknown; length])?
            }
            ("Boolean", &[term, ..]) => Term::Boolean(self.is_truthy(term)?),
            ("Number", &[term, ..]) => Self::numeric(term)?,
            ("String", &[term, ..]) => self.concatenate(&[term])?,
            _ => return Ok(None),
        }))
    }

    fn number_function(&mut self, name: &str, arguments: &[Term]) -> Followed<Option<Term>> {
        let [a] = first(arguments);
        let mut test =
            |test| Ok(Some(Term::Boolean(a.is_number() && self.test_numbers(test, a, a)?)));
        let math = match name {
            "isFinite" => return test(NumberTest::Finite),
            "isInteger" => return test(NumberTest::Integer),
            "isSafeInteger" => return test(NumberTest::SafeInteger),
            "isNaN" => return Ok(Some(Term::Boolean(!self.are_identical(a, a)?))),
            "floor" => Math::Floor,
            "ceil" => Math::Ceil,
            "trunc" => Math::Trunc,
            "round" => Math::Round,
            "abs" => Math::Abs,
            "min" | "max" if !arguments.is_empty() => {
                let math = if name == "min" { Math::Min } else { Math::Max };
                let better = |best, other: &Term| self.math(math, best, *other);
                return arguments[1..].iter().try_fold(Self::numeric(a)?, better).map(Some);
            }
            _ => return Ok(None),
        };
        self.math(math, a, a).map(Some)
    }

    fn other_function(
        &mut self,
        function @ (_, name): (&str, &str),
        this: Term,
        arguments: &[Term],
    ) -> Followed<Option<Term>> {
        let [a, b] = first(arguments);
        Ok(Some(match function {
            ("Array", "[Symbol.species]") => this,
            ("Array", "isArray") => {
                Term::Boolean(a.is_object() && matches!(self.object(a)?.kind, Kind::Array(_)))
            }
            ("Array", "from") if arguments.len() <= 2 && self.is_native(this, "", "Array") => {
                self.array_from(a, b)?
            }
            ("Function.prototype", "call") => {
                self.call(this, a, arguments.get(1..).unwrap_or_default())?
            }
            ("Function.prototype", "apply") => {
                self.items(b).and_then(|it| self.call(this, a, &it))?
            }
            ("Function.prototype", "[Symbol.hasInstance]") => {
                Term::Boolean(self.is_instance(a, this)?)
            }
            ("JSON", "stringify") if arguments.len() == 1 => self.stringify(a)?,
            ("JSON", "parse") if arguments.len() == 1 => {
                match self.text_register(a).and_then(|json| self.parse(json))? {
                    Term::Undefined => return throw(),
                    parsed => parsed,
                }
            }
            ("Number.prototype", "toString") if this.is_number() && arguments.is_empty() => {
                self.concatenate(&[this])?
            }
            ("Object", "keys" | "values" | "entries") => {
                let entries = self.entries(a)?;
                let row = |[key, value]: [Term; 2]| match name {
                    "keys" => Ok(key),
                    "values" => Ok(value),
                    _ => self.array(vec![key, value]),
                };
                let rows = entries.into_iter().map(row).collect::<Followed<_>>()?;
                self.array(rows)?
            }
            ("Object", "getPrototypeOf") => self.object(a)?.prototype,
            ("Object", "hasOwn") => self.has_own(a, b)?,
            ("Object.prototype", "hasOwnProperty") => self.has_own(this, a)?,
            ("WeakSet.prototype", "has") => match self.kind(this) {
                Some(Kind::WeakSet(members)) => Term::Boolean(members.contains(&a)),
                _ => return throw(),
            },
            ("RegExp.prototype", "test") => self.search(this, a)?,
            _ => return Ok(None),
        }))
    }

    fn has_own(&mut self, object: Term, key: Term) -> Followed {
        let name = self.name(key)?;
        Ok(Term::Boolean(self.own(object, &name)?.is_some()))
    }

    fn sorted(&mut self, method: SortedMethod, name: Term, argument: Term) -> Followed<Op> {
        let (key, json) = (self.text_register(name)?, self.json(argument)?);
        Ok(Op::Sorted { to: self.fresh()?, method, key, json })
    }

    /// Those of `sandbox/host.rs`. One that is given more than it is known to take is declined.
    fn host_function(&mut self, name: &str, arguments: &[Term]) -> Followed<Option<Term>> {
        let [a, b] = first(arguments);
        let given = arguments.iter().rposition(|it| *it != Term::Undefined).map_or(0, |it| it + 1);
        let op = match (name, given) {
            ("now", 0) => return self.define(|to| Op::Now { to }).map(Term::Number).map(Some),
            ("isLogging", 0) if !self.image.has_console => return Ok(Some(0.into())),
            // A step's name shows only in errors, and those are the interpreter's.
            ("step", 2) if a.is_string() => {
                self.use_string(a)?;
                let result = self.call(b, Term::Undefined, &[])?;
                // It might be a promise.
                return self.type_of(result).map(|_| Some(result));
            }
            ("id", 0) => Op::Id { to: self.fresh()? },
            ("get", 1) => Op::Get { key: self.text_register(a)?, to: self.fresh()? },
            ("put", 2) => Op::Put { json: Some(self.json(b)?), key: self.text_register(a)? },
            ("putExpiring", 2) => {
                let [value, milliseconds, is_ttl] = first(&self.items(b)?);
                Op::PutExpiring {
                    key: self.text_register(a)?,
                    json: self.json(value)?,
                    milliseconds: self.number_register(milliseconds)?,
                    is_ttl: is_ttl == Term::Boolean(true),
                }
            }
            ("expiresAt", 1) => Op::ExpiresAt { key: self.text_register(a)?, to: self.fresh()? },
            ("delete", 1) => Op::Put { json: None, key: self.text_register(a)? },
            ("add" | "take", 2) => Op::Count {
                key: self.text_register(a)?,
                amount: self.number_register(b)?,
                takes: name == "take",
                to: self.fresh()?,
            },
            ("openSorted", 1) => self.sorted(SortedMethod::Open, a, 0.into())?,
            ("getEntry", 2) => self.sorted(SortedMethod::Get, a, b)?,
            ("putEntry", 2) => self.sorted(SortedMethod::Put, a, b)?,
            ("deleteEntry", 2) => self.sorted(SortedMethod::Delete, a, b)?,
            ("range", 2) => self.sorted(SortedMethod::Range, a, b)?,
            ("emit", 2) => Op::Emit { topic: self.text_register(a)?, json: self.json(b)? },
            ("schedule", 2) => Op::Schedule {
                options: self.text_register(a)?,
                json: self.json(b)?,
                to: self.fresh()?,
            },
            ("abort", 1 | 2) => {
                let message = if given == 1 { self.string("") } else { b };
                Op::Abort { code: self.text_register(a)?, message: self.text_register(message)? }
            }
            _ => return Ok(None),
        };
        self.emit(op.clone())?;
        Ok(Some(match op {
            Op::Id { to }
            | Op::Get { to, .. }
            | Op::ExpiresAt { to, .. }
            | Op::Sorted { to, .. }
            | Op::Schedule { to, .. } => self.parse(to)?,
            Op::Count { to, takes: true, .. } => Term::Number(to),
            _ => Term::Undefined,
        }))
    }
}
