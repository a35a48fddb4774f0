//! The settings under which a server may lose a commit that it says it has flushed.

/// An expression that names those which a primary or a standby has, or is empty. Without the first
/// two, a power cut loses commits or tears pages. With the rest, a server goes on without data that
/// its disk has lost.
macro_rules! unsafe_settings {
    () => {
        "concat_ws(' and ', \
        case current_setting('fsync') when 'off' then 'fsync is off' end, \
        case current_setting('full_page_writes') when 'off' then 'full_page_writes is off' end, \
        case current_setting('data_sync_retry') when 'on' then 'data_sync_retry is on' end, \
        case current_setting('zero_damaged_pages') when 'on' then 'zero_damaged_pages is on' end, \
        case current_setting('ignore_checksum_failure') when 'on' then 'ignore_checksum_failure is on' end, \
        case current_setting('ignore_invalid_pages') when 'on' then 'ignore_invalid_pages is on' end)"
    };
}

/// Whether a standby would stop replaying before the end of its log, and drop the rest if promoted.
macro_rules! has_recovery_target {
    () => {
        "concat(current_setting('recovery_target'), current_setting('recovery_target_lsn'), \
        current_setting('recovery_target_name'), current_setting('recovery_target_time'), \
        current_setting('recovery_target_xid')) <> ''"
    };
}

pub(crate) use {has_recovery_target, unsafe_settings};

/// What to tell an operator, given what [`unsafe_settings`] found.
pub(crate) fn fault(found: &str) -> Option<String> {
    (!found.is_empty()).then(|| format!("{found}; restore PostgreSQL's default"))
}
