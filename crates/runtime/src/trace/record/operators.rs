//! The language's operators. Each comparison of what can vary is a guard.

use super::recorder::{Followed, Recorder, decline, throw};
use crate::trace::image::{Kind, Root, Term};
use crate::trace::op::{Math, NumberTest, TextTest};

impl Recorder<'_, '_> {
    pub(super) fn is_truthy(&mut self, term: Term) -> Followed<bool> {
        Ok(match term {
            Term::Undefined | Term::Null => false,
            Term::Boolean(is) => is,
            Term::Const(_) | Term::Number(_) => {
                self.test_numbers(NumberTest::Truthy, term, term)?
            }
            Term::String(_) => !self.test_texts(TextTest::Empty, term, term)?,
            _ => true,
        })
    }

    /// `===`.
    pub(super) fn are_identical(&mut self, a: Term, b: Term) -> Followed<bool> {
        if a.is_number() && b.is_number() {
            self.test_numbers(NumberTest::Equal, a, b)
        } else if a.is_string() && b.is_string() {
            self.test_texts(TextTest::Same, a, b)
        } else {
            Ok(a == b)
        }
    }

    /// The same, except that NaN is NaN.
    pub(super) fn are_same(&mut self, a: Term, b: Term) -> Followed<bool> {
        Ok(self.are_identical(a, b)? || !self.are_identical(a, a)? && !self.are_identical(b, b)?)
    }

    /// `==`.
    fn are_equal(&mut self, a: Term, b: Term) -> Followed<bool> {
        if a.is_nullish() || b.is_nullish() {
            Ok(a.is_nullish() && b.is_nullish())
        } else if self.type_of(a)? == self.type_of(b)? {
            self.are_identical(a, b)
        } else {
            decline("== between values of different types")
        }
    }

    pub(super) fn type_of(&self, term: Term) -> Followed<&'static str> {
        Ok(match term {
            Term::Undefined => "undefined",
            Term::Null => "object",
            Term::Boolean(_) => "boolean",
            Term::Const(_) | Term::Number(_) => "number",
            Term::String(_) => "string",
            Term::Symbol(_) => "symbol",
            _ => match self.object(term)?.kind {
                Kind::Closure(_) | Kind::Native { .. } => "function",
                _ => "object",
            },
        })
    }

    /// `Function.prototype[Symbol.hasInstance]`.
    pub(super) fn is_instance(&mut self, mut term: Term, class: Term) -> Followed<bool> {
        if self.type_of(class)? != "function" || !term.is_object() {
            return Ok(false);
        }
        let prototype = self.get_named(class, "prototype")?;
        if !prototype.is_object() {
            return throw();
        }
        while term != Term::Null {
            self.spend(1)?;
            term = self.object(term)?.prototype;
            if term == prototype {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives nothing if the instruction is not such an operator.
    pub(super) fn unary(&mut self, instruction: &str, a: Term) -> Followed<Option<Term>> {
        Ok(Some(match instruction {
            "neg" => self.math(Math::Negate, a, a)?,
            "plus" => Self::numeric(a)?,
            "inc" => self.math(Math::Add, a, Term::Const(1.0))?,
            "dec" => self.math(Math::Subtract, a, Term::Const(1.0))?,
            "lnot" => Term::Boolean(!self.is_truthy(a)?),
            "typeof" => self.string(self.type_of(a)?),
            "typeof_is_function" => Term::Boolean(self.type_of(a)? == "function"),
            "typeof_is_undefined" | "is_undefined" => Term::Boolean(a == Term::Undefined),
            "is_null" => Term::Boolean(a == Term::Null),
            "is_undefined_or_null" => Term::Boolean(a.is_nullish()),
            "get_length" => self.get_named(a, "length")?,
            "get_super" => self.object(a)?.prototype,
            "to_object" => self.object(a).map(|_| a)?,
            // Only an object's conversion could be seen.
            "to_propkey" if !a.is_object() => a,
            _ => return Ok(None),
        }))
    }

    /// Gives nothing if the instruction is not such an operator.
    pub(super) fn binary(&mut self, instruction: &str, a: Term, b: Term) -> Followed<Option<Term>> {
        let holds = match instruction {
            "add" if a.is_string() || b.is_string() => return self.concatenate(&[a, b]).map(Some),
            "add" => return self.math(Math::Add, a, b).map(Some),
            "sub" => return self.math(Math::Subtract, a, b).map(Some),
            "mul" => return self.math(Math::Multiply, a, b).map(Some),
            "div" => return self.math(Math::Divide, a, b).map(Some),
            "mod" => return self.math(Math::Remainder, a, b).map(Some),
            "get_array_el" => return self.get_keyed(a, b).map(Some),
            "delete" => return self.delete(a, b).map(Some),
            "lt" => self.test_numbers(NumberTest::Less, a, b)?,
            "gt" => self.test_numbers(NumberTest::Less, b, a)?,
            "lte" => self.test_numbers(NumberTest::AtMost, a, b)?,
            "gte" => self.test_numbers(NumberTest::AtMost, b, a)?,
            "strict_eq" => self.are_identical(a, b)?,
            "strict_neq" => !self.are_identical(a, b)?,
            "eq" => self.are_equal(a, b)?,
            "neq" => !self.are_equal(a, b)?,
            "in" => self.name(a).and_then(|name| self.has(b, &name))?,
            "instanceof" => {
                self.object(b)?;
                let has_instance = self.get_keyed(b, self.root(Root::SymbolHasInstance))?;
                self.call(has_instance, b, &[a]).and_then(|answer| self.is_truthy(answer))?
            }
            _ => return Ok(None),
        };
        Ok(Some(Term::Boolean(holds)))
    }
}
