//! Whether a primary's settings let a commit mean what Leaseflow promises.

use crate::Error;

/// Gives the arguments of [`Durability::check`].
/// A server that allows no standbys waits for none, whichever it names.
pub(crate) const SETTINGS: &str = "select current_setting('fsync')::boolean, \
    case when current_setting('max_wal_senders') = '0' then '' \
    else current_setting('synchronous_standby_names') end, current_setting('cluster_name')";

/// What the database must promise of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// That it is on the disks of a majority of the primary and its standbys.
    Majority,
    /// Whatever its settings give. A crash or a failover may then break every promise.
    AsConfigured,
}

impl Durability {
    pub(crate) fn check(self, fsync: bool, standbys: &str, own_name: &str) -> Result<(), Error> {
        let fault = match self {
            Self::AsConfigured => return Ok(()),
            Self::Majority if !fsync => "fsync is off; turn it on".to_owned(),
            Self::Majority if awaits_majority(standbys, own_name) => return Ok(()),
            Self::Majority => format!(
                "a commit waits for the standbys '{standbys}', which may be no majority; name \
                 each in synchronous_standby_names, as in 'ANY 1 (first, second)'"
            ),
        };
        Err(Error::Refused(format!(
            "{fault}, or pass --accept-weaker-durability and risk losing acknowledged commits"
        )))
    }
}

/// The setting is `ANY n (names)`, `FIRST n (names)`, `n (names)`, or just names.
/// Servers often share one list, so the primary's own name does not count.
/// A `*` may stand for any number, even of standbys that are not connected now.
fn awaits_majority(standbys: &str, own_name: &str) -> bool {
    let (awaited, names) = match standbys.split_once('(') {
        Some((method, names)) => {
            let count = method.trim_matches(|letter: char| !letter.is_ascii_digit());
            (count.parse().unwrap_or(0), names.trim_end().trim_end_matches(')'))
        }
        None => (usize::from(!standbys.trim().is_empty()), standbys),
    };
    let names = names.split(',').map(|name| name.trim().trim_matches('"'));
    let has_wildcard = names.clone().any(|name| name == "*");
    let named = names.filter(|name| !name.eq_ignore_ascii_case(own_name)).count();
    !has_wildcard && awaited > 0 && awaited >= named.div_ceil(2)
}

#[cfg(test)]
mod tests {
    use super::*;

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
    }

    #[test]
    fn a_wildcard_may_stand_for_any_number_of_standbys() {
        for standbys in ["*", "ANY 1 (*)", "ANY 2 (a, \"*\")"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
    }

    #[test]
    fn fsync_must_be_on_unless_the_operator_accepts_less() {
        assert!(Durability::Majority.check(true, "ANY 1 (a, b)", "").is_ok());
        assert!(Durability::Majority.check(false, "ANY 1 (a, b)", "").is_err());
        assert!(Durability::AsConfigured.check(false, "", "").is_ok());
    }
}
