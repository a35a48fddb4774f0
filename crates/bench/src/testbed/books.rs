//! Importing the opening balances, and exporting the books for an audit.
//!
//! Keys that other runs or other users left in the cluster are passed over.

use std::borrow::Cow;
use std::io;
use std::pin::pin;

use anyhow::{Context, Result};
use arrayvec::ArrayVec;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use leaseflow_client::Value;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};
use tokio::task::spawn_blocking;
use tokio_util::io::StreamReader;
use uuid::Uuid;

use super::Testbed;
use crate::check::Audit;
use crate::job::{Account, DISCOUNT_CENTS, Kind, Names, Population, Receipt, Ticket, fee_percent};

const IMPORT_ACCOUNTS_MAX: usize = 1000;
const IMPORTS_AT_ONCE_PER_WORKER: usize = 8;
/// Of each string that pads a value, with its quotes and its comma.
const NOTE_BYTES: u32 = 64;
/// An export is parsed in pieces of about this size, on this many threads.
const PIECE_BYTES: usize = 256 << 10;
const PARSERS_MAX: usize = 8;

impl Testbed {
    /// Deals the accounts to the workers in turn, with no regard for who will use them.
    pub(super) async fn open_accounts(
        &self,
        names: Names,
        population: &Population,
        progress: &ProgressBar,
    ) -> Result<()> {
        let fee_percent = fee_percent(Some(0));
        let tariff = format!(r#"{{"version":0,"feePercent":{fee_percent}}}"#);
        self.clients[0].import([(format!("tariff:{}", names.tariff()), tariff.into())]).await?;
        let opened = names.books_note("opened");
        if self.clients[0].get(&opened).await?.is_some() {
            let promo = Kind::Promo.account(population.global_promo());
            let pair = (names.key(promo), opening_value(population, promo));
            return Ok(self.clients[0].import([pair]).await?);
        }

        let pair = |account| (names.key(account), opening_value(population, account));
        let batches = stream::iter(population.accounts().map(pair)).chunks(IMPORT_ACCOUNTS_MAX);
        let imports = batches.zip(stream::iter(self.clients.iter().cycle())).map(Ok);
        let import = |(batch, client): (Vec<_>, &leaseflow_client::Client)| {
            let client = client.clone();
            async move {
                let count = batch.len() as u64;
                client.import(batch).await.map(|()| progress.inc(count))
            }
        };
        let at_once = IMPORTS_AT_ONCE_PER_WORKER * self.workers();
        imports
            .try_for_each_concurrent(at_once, import)
            .await
            .context("cannot open the accounts")?;
        self.leave_note(&opened, &()).await
    }

    pub(crate) async fn balance(&self, key: &str) -> Result<i64> {
        let value = self.clients[0].get(key).await?.with_context(|| format!("{key} is gone"))?;
        Ok(cents_in(str::from_utf8(&value)?)?)
    }

    pub(super) async fn export_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()> {
        let export = self.clients[0].export().await.context("cannot export the books")?;
        let export = StreamReader::new(export.map_err(io::Error::other));
        let parse = async |text: String| {
            let entries = move || text.lines().map(|line| Entry::of_line(line, names)).collect();
            io::Result::<Vec<Entry>>::Ok(spawn_blocking(entries).await?)
        };
        let mut parsed = pin!(whole_lines(export).map_ok(parse).try_buffered(PARSERS_MAX));
        while let Some(entries) = parsed.try_next().await? {
            progress.inc(entries.len() as u64);
            entries.into_iter().for_each(|entry| entry.enter(audit));
        }
        Ok(())
    }
}

/// Cuts `source` into pieces that each end where a line does.
fn whole_lines(source: impl AsyncBufRead + Unpin) -> impl Stream<Item = io::Result<String>> {
    stream::try_unfold(source, async |mut source| {
        let mut piece = Vec::with_capacity(2 * PIECE_BYTES);
        (&mut source).take(PIECE_BYTES as u64).read_to_end(&mut piece).await?;
        source.read_until(b'\n', &mut piece).await?;
        let text = String::from_utf8(piece).map_err(io::Error::other)?;
        Ok((!text.is_empty()).then_some((text, source)))
    })
}

fn opening_value(population: &Population, account: Account) -> Value {
    let cents = population.opening_cents(account);
    match account.kind {
        kind if population.is_counter(kind) => cents.to_string().into(),
        Kind::Promo => format!(r#"{{"cents":{cents},"centsPerRide":{DISCOUNT_CENTS}}}"#).into(),
        _ if population.padding_bytes(account) > 0 => {
            // Many short strings that hardly compress, as a long history would be.
            let note =
                |_| format!("{:032x}{:029x}", rand::random::<u128>(), rand::random::<u128>() >> 12);
            let notes: Vec<_> =
                (0..population.padding_bytes(account) / NOTE_BYTES).map(note).collect();
            serde_json::json!({ "cents": cents, "notes": notes }).to_string().into()
        }
        _ => format!(r#"{{"cents":{cents}}}"#).into(),
    }
}

#[derive(Deserialize)]
struct Line<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    value: &'a RawValue,
}

#[derive(Deserialize)]
struct Balance {
    cents: i64,
}

/// Reads a counter, or an ordinary account.
fn cents_in(value: &str) -> serde_json::Result<i64> {
    value.parse().or_else(|_| Ok(serde_json::from_str::<Balance>(value)?.cents))
}

#[derive(Deserialize)]
struct StoredReceipt<'a> {
    #[serde(borrow)]
    riders: ArrayVec<&'a str, 4>,
    shares: ArrayVec<u32, 4>,
    driver: &'a str,
    city: &'a str,
    promo: Option<&'a str>,
    fare: u32,
    discount: u32,
    fee: u32,
}

impl StoredReceipt<'_> {
    /// `None` unless every name in it is this run's.
    fn resolve(self, names: Names) -> Option<Receipt> {
        let Self { shares, fare, discount, fee, .. } = self;
        let riders = self.riders.iter().map(|name| names.index(name)).collect::<Option<_>>()?;
        let (driver, city) = (names.index(self.driver)?, names.index(self.city)?);
        let promo = self.promo.map_or(Some(None), |name| names.index(name).map(Some))?;
        Some(Receipt { riders, shares, driver, city, promo, fare, discount, fee })
    }
}

/// What one line of an export means to this run.
#[derive(Debug)]
enum Entry {
    Balance(Account, i64),
    Receipt(Ticket, Box<Receipt>),
    ReceiptOfOtherRun(Box<Receipt>),
    Unrelated,
    /// No workflow of this run could have written this line.
    Strange(String),
}

impl Entry {
    fn of_line(line: &str, names: Names) -> Self {
        Self::parse(line, names).unwrap_or_else(|| Self::Strange(line.to_owned()))
    }

    fn parse(line: &str, names: Names) -> Option<Self> {
        let Line { key, value } = serde_json::from_str(line).ok()?;
        if let Some(account) = names.account(&key) {
            return Some(Self::Balance(account, cents_in(value.get()).ok()?));
        }
        let Some(id) = key.strip_prefix("receipt:") else { return Some(Self::Unrelated) };
        let ticket = Uuid::try_parse(id).ok().and_then(|id| names.ticket(id));
        let stored = serde_json::from_str::<StoredReceipt<'_>>(value.get()).ok();
        match (ticket, stored.and_then(|stored| stored.resolve(names)).map(Box::new)) {
            (Some(ticket), Some(receipt)) => Some(Self::Receipt(ticket, receipt)),
            (None, None) => Some(Self::Unrelated),
            (None, Some(receipt)) if names.is_shared() => Some(Self::ReceiptOfOtherRun(receipt)),
            (Some(_), None) | (None, Some(_)) => None,
        }
    }

    fn enter(self, audit: &mut Audit<'_>) {
        match self {
            Self::Balance(account, cents) => audit.balance(account, cents),
            Self::Receipt(ticket, receipt) => audit.receipt(ticket, &receipt),
            Self::ReceiptOfOtherRun(receipt) => audit.receipt_of_other_run(*receipt),
            Self::Unrelated => {}
            Self::Strange(line) => {
                audit.object(format!("the export has a line that should not be there: {line}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_that_names_our_accounts_under_a_strange_id_is_not_passed_over() {
        let (ours, theirs) = (Names::fresh(), Names::fresh());
        let line = |ids: Names, accounts: Names| {
            let (id, name) = (ids.id(Ticket { page: 0, line: 0 }), accounts.name(0));
            let receipt = serde_json::json!({
                "riders": [name], "shares": [500], "driver": name, "city": name,
                "fare": 500, "discount": 0, "fee": 100,
            });
            serde_json::json!({ "key": format!("receipt:{id}"), "value": receipt }).to_string()
        };
        let entry = |ids, accounts| Entry::of_line(&line(ids, accounts), ours);
        assert!(matches!(entry(ours, ours), Entry::Receipt(..)));
        assert!(matches!(entry(theirs, theirs), Entry::Unrelated));
        assert!(matches!(entry(theirs, ours), Entry::Strange(_)));
        assert!(matches!(entry(ours, theirs), Entry::Strange(_)));
    }
}
