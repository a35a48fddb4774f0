//! Loading the opening balances, and reading the books for an audit.

use std::pin::pin;

use anyhow::Result;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Row};

use crate::check::Audit;
use crate::job::{Kind, Names, Population, Receipt, Ticket};

/// Each kind's table, and its primary key.
const TABLES: [(Kind, &str, &str); 4] = [
    (Kind::Wallet, "wallets", "name"),
    (Kind::Driver, "drivers", "name"),
    (Kind::Promo, "promos", "name"),
    (Kind::Fees, "fees", "name, session"),
];
const NO_PARAMETERS: [i32; 0] = [];

pub(super) async fn open_accounts(
    client: &Client,
    names: Names,
    population: &Population,
    progress: &ProgressBar,
) -> Result<()> {
    for (kind, table, key) in TABLES {
        let sink = client.copy_in(&format!("copy {table} (name, cents) from stdin binary")).await?;
        let mut writer = pin!(BinaryCopyInWriter::new(sink, &[Type::INT8, Type::INT8]));
        for index in 0..population.count(kind) {
            let cents = population.opening_cents(kind.account(index));
            writer.as_mut().write(&[&names.number(index).cast_signed(), &cents]).await?;
            progress.inc(1);
        }
        writer.finish().await?;
        client.batch_execute(&format!("alter table {table} add primary key ({key})")).await?;
    }
    Ok(())
}

pub(super) async fn read(
    client: &Client,
    names: Names,
    audit: &mut Audit<'_>,
    progress: &ProgressBar,
) -> Result<()> {
    for (kind, table, _) in TABLES {
        let query = match kind {
            Kind::Fees => format!("select name, sum(cents)::bigint from {table} group by name"),
            _ => format!("select name, cents from {table}"),
        };
        let mut rows = pin!(client.query_raw(&query, NO_PARAMETERS).await?);
        while let Some(row) = rows.try_next().await? {
            match names.index_of(row.try_get::<_, i64>(0)?.cast_unsigned()) {
                Some(index) => audit.balance(kind.account(index), row.try_get(1)?),
                None => audit.object(format!("{table} has a row that nobody opened: {row:?}")),
            }
            progress.inc(1);
        }
    }
    let query = "select * from rides where outcome = 'committed'";
    let mut rows = pin!(client.query_raw(query, NO_PARAMETERS).await?);
    while let Some(row) = rows.try_next().await? {
        match receipt(&row, names) {
            Some((ticket, receipt)) => audit.receipt(ticket, &receipt),
            None => audit.object(format!("no ride could have left this receipt: {row:?}")),
        }
        progress.inc(1);
    }
    Ok(())
}

fn receipt(row: &Row, names: Names) -> Option<(Ticket, Receipt)> {
    let index = |name: i64| names.index_of(name.cast_unsigned());
    let cents = |column| u32::try_from(row.try_get::<_, i32>(column).ok()?).ok();
    let riders: Vec<i64> = row.try_get("riders").ok()?;
    let riders: Vec<u32> = riders.into_iter().map(index).collect::<Option<_>>()?;
    let shares: Vec<i32> = row.try_get("shares").ok()?;
    let shares: Vec<u32> = shares.into_iter().map(i32::cast_unsigned).collect();
    let promo: Option<i64> = row.try_get("promo").ok()?;
    let receipt = Receipt {
        riders: riders[..].try_into().ok()?,
        shares: shares[..].try_into().ok()?,
        driver: index(row.try_get("driver").ok()?)?,
        city: index(row.try_get("city").ok()?)?,
        promo: promo.map_or(Some(None), |name| index(name).map(Some))?,
        fare: cents("fare")?,
        discount: cents("discount")?,
        fee: cents("fee")?,
    };
    Some((names.ticket(row.try_get("id").ok()?)?, receipt))
}
