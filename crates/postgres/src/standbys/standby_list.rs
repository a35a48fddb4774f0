//! What `synchronous_standby_names` says of a shard's servers.

use std::collections::BTreeSet;

/// The setting is `ANY n (names)`, `FIRST n (names)`, `n (names)`, or just names.
pub(crate) struct StandbyList {
    awaited: usize,
    /// In lower case. Servers often share one list, so the primary's own name is left out.
    others: Vec<String>,
    has_own_name: bool,
}

/// A commit is on a majority of `servers` once `awaited` standbys have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quorum {
    pub awaited: usize,
    pub servers: usize,
}

impl StandbyList {
    /// The server has checked the syntax.
    pub(crate) fn parse(setting: &str, own_name: &str) -> Self {
        let (mut names, mut name, mut is_quoted) = (Vec::new(), String::new(), false);
        let (mut letters, mut awaited) = (setting.chars().peekable(), 1);
        while let Some(letter) = letters.next() {
            match letter {
                '"' if is_quoted && letters.next_if_eq(&'"').is_some() => name.push('"'),
                '"' => is_quoted = !is_quoted,
                _ if is_quoted => name.push(letter),
                '(' => {
                    let count = name.trim_matches(|letter: char| !letter.is_ascii_digit());
                    awaited = count.parse().unwrap_or(0);
                    name.clear();
                }
                ',' => names.push(std::mem::take(&mut name)),
                _ if letter == ')' || letter.is_whitespace() => {}
                _ => name.push(letter),
            }
        }
        names.extend(Some(name).filter(|name| !name.is_empty()));
        let others = names.iter().filter(|name| !name.eq_ignore_ascii_case(own_name));
        let others: Vec<_> = others.map(|name| name.to_ascii_lowercase()).collect();
        Self { awaited, has_own_name: others.len() < names.len(), others }
    }

    /// `None` if a commit may be on no majority, even were every name a standby's.
    pub(crate) fn quorum(&self) -> Option<Quorum> {
        self.quorum_without(0)
    }

    /// The same, if one of the names is really the primary's. So at most the rest can be `following`.
    pub(crate) fn quorum_with_primary(&self, following: usize) -> Option<Quorum> {
        self.quorum_without(1).filter(|quorum| !self.has_own_name && following < quorum.servers)
    }

    /// A `*` may stand for any number, even of standbys that are not connected now.
    /// A name counts once, so a commit that awaits more standbys than are named would wait for ever.
    fn quorum_without(&self, primaries: usize) -> Option<Quorum> {
        let standbys = self.others.len().checked_sub(primaries)?;
        let distinct = BTreeSet::from_iter(&self.others).len() - primaries;
        let is_enough = (standbys.div_ceil(2).max(1)..=distinct).contains(&self.awaited);
        let quorum = Quorum { awaited: self.awaited, servers: standbys + 1 };
        (is_enough && !self.others.iter().any(|name| name == "*")).then_some(quorum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn awaits_majority(standbys: &str, own_name: &str) -> bool {
        StandbyList::parse(standbys, own_name).quorum().is_some()
    }

    #[test]
    fn a_commit_must_reach_a_majority_of_the_servers_named() {
        let enough = ["a", "a, b", "ANY 1 (a, b)", "any 1(\"Me\",a,b) ", "FIRST 2 (a, b, c, d)"];
        for standbys in enough {
            assert!(awaits_majority(standbys, "me"), "{standbys}");
        }
        for standbys in ["", " ", "a, b, c", "ANY 1 (a, b, c, d)", "1 (a, b, c)", "(a)"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
        assert!(!awaits_majority("", ""));
        let both = StandbyList::parse("ANY 2 (a, b)", "").quorum();
        assert_eq!(both, Some(Quorum { awaited: 2, servers: 3 }));
    }

    #[test]
    fn a_wildcard_may_stand_for_any_number_of_standbys() {
        for standbys in ["*", "ANY 1 (*)", "ANY 2 (a, \"*\")"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
    }

    #[test]
    fn a_commit_cannot_await_more_standbys_than_have_names() {
        for standbys in ["me", "ANY 2 (me, a)", "ANY 2 (a, A)", "FIRST 3 (a, b)"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
    }

    #[test]
    fn a_quoted_name_may_hold_anything() {
        let list = StandbyList::parse(r#""db (2), east", "say ""B""", "15/main""#, "15/main");
        assert_eq!(list.others, ["db (2), east", "say \"b\""]);
        assert_eq!(list.quorum(), Some(Quorum { awaited: 1, servers: 3 }));
    }

    #[test]
    fn only_one_name_is_the_primarys_and_only_while_no_standby_has_it() {
        let quorum =
            |list, following| StandbyList::parse(list, "me").quorum_with_primary(following);
        assert_eq!(quorum("ANY 1 (a, b, c)", 2), Some(Quorum { awaited: 1, servers: 3 }));
        assert_eq!(quorum("ANY 1 (a, b, c)", 3), None);
        assert_eq!(quorum("ANY 1 (a, b, c, me)", 2), None);
        assert_eq!(quorum("ANY 1 (a, b, c, d)", 2), None);
        assert_eq!(quorum("", 0), None);
    }
}
