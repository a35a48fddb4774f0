//! Opaque names for accounts, and ids that look like any client's random UUIDs.
//!
//! Each is a number scrambled under a salt, so the books can be read back with
//! no table of names. Every run has a new salt, whatever its seed, so runs on one
//! cluster share no key and no id. Runs on named books share the accounts, and still no id.

use arrayvec::ArrayString;
use uuid::{Builder, Uuid};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Account;

const FEISTEL_ROUNDS: u64 = 4;
/// The part of a UUID's lower half that its variant leaves free.
const UUID_LOW_MASK: u64 = u64::MAX >> 2;
/// The page that old rides' ids are made from. No ledger is that long.
const OLD_PAGE: u16 = u16::MAX;

/// Where a request with an id is recorded in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ticket {
    pub(crate) page: u16,
    pub(crate) line: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Names {
    salt: u64,
    /// For ids. The generators of one run have the same, and each its own pages of the ledger.
    run_salt: u64,
    is_shared: bool,
}

impl Names {
    pub(crate) fn fresh() -> Self {
        Self::salted(rand::random())
    }

    fn salted(salt: u64) -> Self {
        Self { salt, run_salt: salt, is_shared: false }
    }

    /// For a `run` on the accounts that are called `books`, which earlier runs may have shared.
    pub(crate) fn lasting(books: &str, run: u64, is_shared: bool) -> Self {
        let salt = xxh3_64_with_seed(books.as_bytes(), 0);
        Self { salt, run_salt: hash(run, salt), is_shared }
    }

    /// Whether earlier runs may have used the accounts.
    pub(crate) fn is_shared(self) -> bool {
        self.is_shared
    }

    /// A key for a note about the accounts.
    pub(crate) fn books_note(self, topic: &str) -> String {
        format!("bench:{:016x}:{topic}", self.salt)
    }

    /// A key for a note from one part of the run to the others.
    pub(crate) fn run_note(self, topic: &str, part: usize) -> String {
        format!("bench:{:016x}:{topic}:{part}", self.run_salt)
    }

    /// The run's mark, then the scrambled index.
    pub(crate) fn number(self, index: u32) -> u64 {
        let (mut left, mut right) = ((index >> 16) as u16, index as u16);
        for round in 0..FEISTEL_ROUNDS {
            (left, right) = (right, left ^ self.round_key(round, right));
        }
        u64::from(self.mark()) << 32 | u64::from(left) << 16 | u64::from(right)
    }

    /// Its number, as sixteen hexadecimal digits.
    pub(crate) fn name(self, index: u32) -> ArrayString<16> {
        ArrayString::from_byte_string(&self.digits(index)).expect("digits are ASCII")
    }

    /// The same, as bytes.
    pub(crate) fn digits(self, index: u32) -> [u8; 16] {
        let bits = self.number(index);
        std::array::from_fn(|place| b"0123456789abcdef"[(bits >> (60 - 4 * place)) as usize & 15])
    }

    /// The inverse of [`Names::name`], or `None` for a name that is not this run's.
    pub(crate) fn index(self, name: &str) -> Option<u32> {
        self.index_of(u64::from_str_radix(name, 16).ok()?)
    }

    /// The same for [`Names::number`].
    pub(crate) fn index_of(self, bits: u64) -> Option<u32> {
        let (mut left, mut right) = ((bits >> 16) as u16, bits as u16);
        for round in (0..FEISTEL_ROUNDS).rev() {
            (left, right) = (right ^ self.round_key(round, left), left);
        }
        (bits >> 32 == u64::from(self.mark())).then_some(u32::from(left) << 16 | u32::from(right))
    }

    /// The name of the run's one tariff.
    pub(crate) fn tariff(self) -> ArrayString<16> {
        self.name(0)
    }

    /// The key of an account, as the example's workflows spell it.
    pub(crate) fn key(self, account: Account) -> String {
        [PREFIXES[account.kind as usize], ":", &self.name(account.index)].concat()
    }

    /// The inverse of [`Names::key`].
    pub(crate) fn account(self, key: &str) -> Option<Account> {
        let (prefix, name) = key.split_once(':')?;
        let kind = PREFIXES.iter().position(|known| *known == prefix)?;
        Some(super::Kind::ALL[kind].account(self.index(name)?))
    }

    pub(crate) fn id(self, ticket: Ticket) -> Uuid {
        let number = u64::from(ticket.page) << 32 | u64::from(ticket.line);
        let version_4 = |high, low| {
            Builder::from_random_bytes(Uuid::from_u64_pair(high, low).into_bytes()).into_uuid()
        };
        let (high, _) = version_4(hash(number, self.run_salt), 0).as_u64_pair();
        version_4(high, number ^ hash(high, self.run_salt))
    }

    /// The inverse of [`Names::id`], or `None` for an id that is not this run's.
    pub(crate) fn ticket(self, id: Uuid) -> Option<Ticket> {
        let (high, low) = id.as_u64_pair();
        let number = (low ^ hash(high, self.run_salt)) & UUID_LOW_MASK;
        let ticket = Ticket { page: u16::try_from(number >> 32).ok()?, line: number as u32 };
        (self.id(ticket) == id).then_some(ticket)
    }

    /// The id of an old ride, which is the same for every run on the accounts.
    pub(crate) fn old_id(self, number: u32) -> Uuid {
        Self::salted(self.salt).id(Ticket { page: OLD_PAGE, line: number })
    }

    /// The inverse of [`Names::old_id`].
    pub(crate) fn old_number(self, id: Uuid) -> Option<u32> {
        Self::salted(self.salt).ticket(id).filter(|it| it.page == OLD_PAGE).map(|it| it.line)
    }

    fn mark(self) -> u32 {
        self.salt as u32
    }

    fn round_key(self, round: u64, half: u16) -> u16 {
        hash(round << 16 | u64::from(half), self.salt) as u16
    }
}

fn hash(number: u64, salt: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), salt)
}

/// In the order of [`super::Kind::ALL`].
const PREFIXES: [&str; 5] = ["wallet", "driver", "fees", "promo", "savings"];

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::job::Kind;

    proptest! {
        #[test]
        fn a_run_reads_back_its_own_names_and_no_others(
            salt: u64, kind in 0..Kind::ALL.len(), index: u32, page: u16, line: u32,
        ) {
            let (ours, theirs) = (Names::salted(salt), Names::salted(salt ^ 1));
            let (account, ticket) = (Kind::ALL[kind].account(index), Ticket { page, line });
            prop_assert_eq!(ours.account(&ours.key(account)), Some(account));
            prop_assert_eq!(ours.account(&theirs.key(account)), None);
            prop_assert_eq!(ours.ticket(ours.id(ticket)), Some(ticket));
            prop_assert_eq!(ours.ticket(theirs.id(ticket)), None);
            prop_assert_eq!(ours.id(ticket).get_version_num(), 4);
        }
    }
}
