//! The tests that every [`Store`] must pass.
//!
//! Each is an async function that takes a new, empty store, and panics if that
//! breaks the contract. [`tests!`] makes a test of every one. They inject no
//! faults, since those differ from store to store.

pub mod golden;
pub mod journals;
pub mod meta;
pub mod records;

use leaseflow_protocol::store::{Reply, Request, Store};

const ATTEMPTS_MAX: usize = 60;

/// Defines a `#[tokio::test]` for each part of the contract. Takes an async
/// function that returns a new store, and whatever must outlive it.
#[macro_export]
macro_rules! tests {
    ($open:path) => {
        $crate::tests!($open =>
            journals::only_the_next_entry_is_taken,
            journals::pipelined_appends_all_land,
            journals::a_seal_fences_appends_that_race_it,
            journals::a_journal_can_be_sealed_before_it_is_begun,
            journals::reads_are_paged_and_skip_what_is_trimmed,
            journals::every_earlier_journal_is_sealed_at_once,
            meta::no_tenure_begins_during_a_succession,
            meta::a_tenure_begins_once_and_ends_for_ever,
            meta::a_tenure_that_stops_renewing_expires,
            meta::a_deployment_happens_once,
            meta::a_deployment_replaces_only_the_one_that_it_names,
            meta::a_trial_counts_each_report_once_and_stops_itself,
            meta::only_a_promotion_makes_a_trials_code_current,
            meta::deployments_are_listed_newest_first,
            meta::a_late_change_does_not_bring_a_revoked_token_back,
            meta::a_revoked_token_changes_neither_the_code_nor_the_id_window,
            records::one_of_many_claimants_wins,
            records::a_key_is_free_once_its_holder_is_retired,
            records::every_earlier_holder_is_retired_at_once,
            records::only_a_newer_image_is_written_back,
            records::a_late_image_does_not_bring_a_removed_record_back,
            records::a_scan_gives_each_value_of_its_space_once,
            records::a_listing_gives_the_keys_with_a_prefix_in_order,
            records::a_record_keeps_its_before_image,
            records::a_deleted_key_is_granted_at_the_time_of_its_deletion,
            records::old_ids_are_forgotten,
            records::a_load_takes_batches_in_any_order_and_none_once_it_has_ended,
            records::a_late_batch_changes_no_record_of_a_load_that_has_ended,
            records::expired_keys_are_unlisted_and_then_forgotten_if_idle,
            records::the_dead_keep_no_id_from_being_forgotten,
        );
    };
    ($open:path => $($module:ident::$test:ident,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $test() {
            let (store, _guard) = $open().await;
            $crate::$module::$test(&store).await;
            drop(store);
        }
    )*};
}

/// Repeats `request` until it is answered, as a worker would.
pub async fn insist(store: &dyn Store, request: Request) -> Reply {
    let mut attempts = 1;
    loop {
        match store.call(request.clone()).await {
            Ok(reply) => return reply,
            Err(error) => assert!(attempts < ATTEMPTS_MAX, "{error}"),
        }
        attempts += 1;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}
