//! How RocksDB is set up, for tables that share their disk and their cores with the log.
//!
//! Nothing here affects what is correct. A node's tables share one cache, which also pays
//! for their filters, indexes and memtables, and one pace at which they write.

use leaseflow_store::NodeConfig;
use leaseflow_store::parts::{Tier, WRITE_BYTES_MAX, combine, settle};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DBCompactionStyle,
    DBCompressionType, Env, LogLevel, MergeOperands, Options, WriteBufferManager,
};

/// Compaction finds the lowest pace that keeps up, between a twentieth of this and this.
const COMPACTION_BYTES_PER_SECOND_MAX: i64 = 1 << 30;
const PACING_INTERVAL_US: i64 = 5000;
const MEMTABLE_BYTES_MAX: usize = 32 << 20;

/// A compaction takes at least this many sorted runs, and then any older one that is no larger than they.
pub(super) const COMPACTED_SORTED_RUNS_MIN: i32 = 16;
/// Beyond this many, sorted runs are compacted whatever their sizes, since each costs every cache miss.
const SORTED_RUNS_WANTED_MAX: i32 = 28;
/// Beyond this share of the oldest sorted run, a table is compacted whole. Only such compactions
/// [take turns](super::compaction), so this bounds the room that the others need.
const NEWER_RUNS_PERCENT_MAX: u32 = 100;
/// Beyond this many, checkpoints wait, and in the end so do claims.
const SORTED_RUNS_MAX: i32 = 48;
/// A lookup tries every sorted run, and should seldom read one in vain.
const FILTER_BITS_PER_KEY: f64 = 14.0;
/// Fewer, larger pieces are found sooner, but cost more to read when they are not cached.
const FILTER_PIECE_BYTES: usize = 16 << 10;

pub(super) struct Tuning {
    pub table: Options,
    /// For writing a sorted run that a table will ingest.
    pub sst: Options,
    pub cache: Cache,
}

impl Tuning {
    pub(super) fn new(node: &NodeConfig) -> Result<Self, rocksdb::Error> {
        let cache = Cache::new_hyper_clock_cache(node.block_cache_bytes(), 0);
        let mut table = tiered()?;
        table.set_merge_operator("offers", merge_operands, combine_operands);
        table.set_compression_type(DBCompressionType::Lz4);
        table.set_keep_log_file_num(4);
        // Its own log is begun again only at an opening, and would grow with every flush and compaction.
        table.set_log_level(LogLevel::Warn);
        // If RocksDB cannot start more, opening a table hangs for good.
        table.set_max_file_opening_threads(1);
        bound_memtables(&mut table, node, &cache);
        pace(&mut table, node)?;

        // A sorted run is small and soon compacted, so its filter and index are kept whole, and at hand.
        let (mut sst, mut blocks) = (table.clone(), blocks(&cache));
        sst.set_block_based_table_factory(&blocks);
        // A table's filters and indexes grow with its data, so they are cached in pieces.
        blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        blocks.set_partition_filters(true);
        blocks.set_metadata_block_size(FILTER_PIECE_BYTES);
        table.set_block_based_table_factory(&blocks);
        Ok(Self { table, sst, cache })
    }
}

/// Sorted runs of like size are compacted. With levels, each small sorted run would rewrite a large one.
fn tiered() -> Result<Options, rocksdb::Error> {
    let mut options = Options::default().get_options_from_string(format!(
        "compaction_options_universal={{min_merge_width={COMPACTED_SORTED_RUNS_MIN};size_ratio=20;\
         max_read_amp={SORTED_RUNS_WANTED_MAX};max_size_amplification_percent={NEWER_RUNS_PERCENT_MAX};\
         allow_trivial_move=true}}"
    ))?;
    options.set_compaction_style(DBCompactionStyle::Universal);
    // Each sorted run that has a level of its own is cut into files, so that none is huge.
    options.set_num_levels(SORTED_RUNS_MAX);
    options.set_level_zero_file_num_compaction_trigger(COMPACTED_SORTED_RUNS_MIN);
    options.set_level_zero_slowdown_writes_trigger(SORTED_RUNS_MAX);
    options.set_level_zero_stop_writes_trigger(SORTED_RUNS_MAX);
    // Only the number of sorted runs says whether compaction is behind: one compaction may be of any size.
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    Ok(options)
}

fn blocks(cache: &Cache) -> BlockBasedOptions {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(cache);
    blocks.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    blocks.set_cache_index_and_filter_blocks(true);
    blocks.set_top_level_index_pinning_tier(BlockBasedTablePinningTier::All);
    blocks.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    blocks
}

fn bound_memtables(options: &mut Options, node: &NodeConfig, cache: &Cache) {
    let bytes_max = node.block_cache_bytes() / 2;
    let manager =
        WriteBufferManager::new_write_buffer_manager_with_cache(bytes_max, false, cache.clone());
    options.set_write_buffer_manager(&manager);
    options.set_write_buffer_size(node.buffer_bytes_max().min(MEMTABLE_BYTES_MAX));
    options.set_max_write_buffer_number(3);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.02);
    // With one writer, each insert of a sorted run starts where the last one ended.
    options.set_allow_concurrent_memtable_write(false);
}

fn pace(options: &mut Options, node: &NodeConfig) -> Result<(), rocksdb::Error> {
    // Enough that a short compaction or a flush never waits for a long compaction to end.
    let groups = Tier::ALL.map(|tier| node.shape.groups_per_node(tier) as i32);
    let (mut environment, groups) = (Env::new()?, groups.iter().sum());
    environment.set_low_priority_background_threads(groups * 3);
    environment.set_high_priority_background_threads(groups);
    environment.lower_thread_pool_cpu_priority();
    options.set_env(&environment);
    options.set_max_background_jobs(4);
    options.set_auto_tuned_ratelimiter(COMPACTION_BYTES_PER_SECOND_MAX, PACING_INTERVAL_US, 10);
    options.set_bytes_per_sync(WRITE_BYTES_MAX);
    options.set_writable_file_max_buffer_size(WRITE_BYTES_MAX);
    // Or whoever drops the last cursor over a compacted file would be the one to delete it.
    options.set_avoid_unnecessary_blocking_io(true);
    Ok(())
}

fn merge_operands(_: &[u8], stored: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    Some(operands.iter().fold(stored.unwrap_or_default(), settle).to_vec())
}

fn combine_operands(_: &[u8], _: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    combine(Vec::from_iter(operands).into_iter()).map(Vec::from)
}
