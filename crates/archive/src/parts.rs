//! The writes that a [load](leaseflow_protocol::load) takes, encoded for their batches on the thread
//! that has read them.

use std::collections::HashMap;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::feed::{Transaction, Write};
use leaseflow_protocol::load::LoadWrites;
use leaseflow_protocol::load_parts::{Origin, PartName};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, Space, Value, Version};

use crate::blocks::{Block, OBJECTS_AT_ONCE, grouped};
use crate::error::Error;
use crate::layout::Name;
use crate::objects::Archive;
use crate::threads::{aside, compute};

/// A larger cut is read twice: for its keys, and then a piece at a time.
const PIECE_BYTES: usize = 32 << 20;
/// Of one cut's blocks, as they are compressed.
const KEPT_BYTES_MAX: usize = 16 << 20;
const BATCH_BYTES: usize = 512 << 10;

type Blocks = Vec<(Block, ())>;

impl Archive {
    /// Fails unless each of a part's objects is there, and whole. It gives their size in bytes.
    pub async fn check_part(&self, origin: &Origin, part: PartName) -> Result<usize, Error> {
        match part {
            PartName::Page(number) => {
                let path = Name::Page(origin.after, number).path(origin.timeline);
                self.read(path, |blocks| Some(blocks.len())).await
            }
            PartName::Cut(tick, tenures) => {
                let blocks = self.blocks((origin.timeline, tick), tenures, 0, |_| Some(())).await?;
                Ok(blocks.iter().map(|(it, ())| (it.range.end - it.range.start) as usize).sum())
            }
        }
    }

    /// One part of the base that is `after` a cut, or of the log that follows. It comes in one piece
    /// or more, which share no key. Once this is polled, the first is made by itself. Each of the
    /// others is made when it is asked for.
    pub async fn pieces(
        &self,
        timeline: Timeline,
        after: Tick,
        part: PartName,
    ) -> Result<BoxStream<'static, Result<Part, Error>>, Error> {
        self.pieces_keeping(timeline, after, part, KEPT_BYTES_MAX).await
    }

    /// The same, for a reader that has room for so much of a cut's objects, and fetches that once.
    pub async fn pieces_keeping(
        &self,
        timeline: Timeline,
        after: Tick,
        part: PartName,
        kept_bytes_max: usize,
    ) -> Result<BoxStream<'static, Result<Part, Error>>, Error> {
        let (archive, version) = (self.clone(), part.version(after));
        let (tick, tenures) = match part {
            PartName::Cut(tick, tenures) => (tick, tenures),
            PartName::Page(number) => {
                let (name, empty) = (Name::Page(after, number), Part::new(version, []));
                let take = |part: &mut Part, (key, value)| part.take((key, Some(value)));
                let page = aside(async move { archive.fold(timeline, name, empty, take).await });
                return Ok(stream::iter([Ok(page.await??)]).boxed());
            }
        };
        let read = async move {
            let blocks = archive.blocks((timeline, tick), tenures, kept_bytes_max, |_| Some(()));
            let pieces = grouped(blocks.await?, PIECE_BYTES);
            let last_writes = Arc::new(archive.last_writes(&pieces).await?);
            let make = move |(number, blocks)| {
                let (archive, last_writes) = (archive.clone(), last_writes.clone());
                let is_wanted =
                    move |key: &Key| last_writes.get(key).is_none_or(|it| it.1 == number);
                async move {
                    let part = aside(archive.piece(version, blocks, is_wanted)).await??;
                    Ok(Part { is_continued: number > 0, ..part })
                }
            };
            let mut parts = stream::iter(pieces).enumerate().then(make).boxed();
            let first = parts.next().await.unwrap_or_else(|| Ok(Part::new(version, [])));
            Ok(stream::iter([first]).chain(parts).boxed())
        };
        aside(read).await?
    }

    /// Each key's latest time, and the last piece that writes it then. One piece needs none.
    async fn last_writes(
        &self,
        pieces: &[Blocks],
    ) -> Result<HashMap<Key, (Version, usize)>, Error> {
        let mut last = HashMap::<Key, (Version, usize)>::new();
        if pieces.len() < 2 {
            return Ok(last);
        }
        for (number, blocks) in pieces.iter().cloned().enumerate() {
            let take = |keys: &mut Vec<_>, Transaction { time, writes, .. }| {
                keys.extend(writes.into_iter().map(|write| (write.key, time)));
            };
            let read = |(block, ())| self.fold_block(block, Vec::new(), take);
            let keys =
                stream::iter(blocks).map(read).buffered(OBJECTS_AT_ONCE).try_concat().await?;
            let note = move || {
                for (key, time) in keys {
                    let latest = last.entry(key).or_default();
                    *latest = (time, number).max(*latest);
                }
                last
            };
            last = compute(note).await?;
        }
        Ok(last)
    }

    async fn piece(
        self,
        version: u32,
        blocks: Blocks,
        is_wanted: impl Fn(&Key) -> bool + Clone + Send + 'static,
    ) -> Result<Part, Error> {
        let take = move |segment: &mut Segment, mut transaction: Transaction| {
            transaction.writes.retain(|write| is_wanted(&write.key));
            segment.take(transaction);
        };
        let archive = &self;
        let read = move |(block, ())| archive.fold_block(block, Segment::default(), take.clone());
        let segments =
            stream::iter(blocks).map(read).buffered(OBJECTS_AT_ONCE).try_collect().await?;
        compute(move || Part::of_cut(version, segments)).await
    }
}

/// Some writes, each of another key. A source always gives the same parts, in the same order.
pub struct Part {
    /// It never falls from one to the next.
    pub version: u32,
    /// Whether it is a later piece of the one before, and so is not counted by itself.
    pub is_continued: bool,
    /// Each is for one call.
    pub batches: Vec<LoadWrites>,
    /// The queues' keys, which are not loaded as they are.
    pub queued: Vec<(Key, Option<Value>)>,
}

impl Part {
    /// Of some of a source's writes.
    pub fn new(version: u32, writes: impl IntoIterator<Item = (Key, Option<Value>)>) -> Self {
        let mut part =
            Self { version, is_continued: false, batches: Vec::new(), queued: Vec::new() };
        writes.into_iter().for_each(|write| part.take(write));
        part
    }

    /// Takes one of the source's writes.
    fn take(&mut self, write: (Key, Option<Value>)) {
        if write.0.space() == Space::Queue { self.queued.push(write) } else { self.load(&write) }
    }

    /// Takes one that is to be loaded as it is.
    pub fn load(&mut self, (key, value): &(Key, Option<Value>)) {
        self.open_batch().push(key, value);
    }

    fn open_batch(&mut self) -> &mut LoadWrites {
        if self.batches.last().is_none_or(|batch| batch.size_bytes() >= BATCH_BYTES) {
            self.batches.push(LoadWrites::default());
        }
        self.batches.last_mut().expect("one was added")
    }

    /// The last write of each key in one cut. They are in the order of their slots, so that a batch
    /// is for a few groups, however many the cluster has.
    fn of_cut(version: u32, mut segments: Vec<Segment>) -> Self {
        let mut queued: Vec<_> = segments.iter_mut().flat_map(|it| it.queued.drain(..)).collect();
        queued.sort_by_key(|(time, _)| *time);
        let queued = queued.into_iter().map(|(_, write)| (write.key, write.value));
        let mut part = Self::new(version, queued.collect::<HashMap<_, _>>());
        let mut writes: Vec<_> = segments.iter().flat_map(Segment::writes).collect();
        // It is stable, since a tenure's writes that share a time keep their order.
        writes.sort_by_key(|(key, time, _)| (*key, *time));
        for of_one_key in writes.chunk_by(|one, other| one.0 == other.0) {
            let &((_, key), _, value) = of_one_key.last().expect("no chunk is empty");
            part.open_batch().push_encoded([key, value]);
        }
        part
    }
}

/// Some of one tenure's writes in one cut.
#[derive(Default)]
struct Segment {
    encoded: LoadWrites,
    /// Each one's slot and hash, its time, and where it is in `encoded`.
    places: Vec<(u64, Version, [usize; 3])>,
    queued: Vec<(Version, Write)>,
}

impl Segment {
    fn take(&mut self, Transaction { time, writes, .. }: Transaction) {
        for write in writes {
            let Write { key, value, .. } = &write;
            if key.space() == Space::Queue {
                self.queued.push((time, write));
            } else {
                let rank = (key.slot() as u64) << u32::BITS | u64::from(key.stable_hash() as u32);
                self.places.push((rank, time, self.encoded.push(key, value)));
            }
        }
    }

    fn writes(&self) -> impl Iterator<Item = ((u64, &[u8]), Version, &[u8])> {
        self.places.iter().map(|&(rank, time, place)| {
            let [key, value] = self.encoded.at(place);
            ((rank, key), time, value)
        })
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::Tenure;
    use leaseflow_protocol::feed::Meaning;
    use object_store::memory::InMemory;

    use super::*;
    use crate::place::Place;

    fn segment(writes: &[(u64, Option<&str>)]) -> Segment {
        let mut segment = Segment::default();
        for &(time, value) in writes {
            let value = value.map(|value| Value::from(value.as_bytes()));
            let write = |key| Write { key, value: value.clone(), meaning: Meaning::Set };
            let writes = [Key::user("a"), Key::new(Space::Queue, "q")].map(write).into();
            let (snapshot, workflow, explained) = Default::default();
            segment.take(Transaction {
                time: Version(time),
                snapshot,
                workflow,
                writes,
                explained,
            });
        }
        segment
    }

    #[tokio::test]
    async fn a_large_cut_comes_in_pieces_that_have_each_keys_last_write_once() {
        let archive = Archive::at(Place::of(Arc::new(InMemory::new())), "", "");
        let (timeline, tick, tenures) = (Timeline(1), Tick(5), [1, 2, 3].map(Tenure));
        let mut expected = HashMap::<Key, (u64, Option<u8>)>::new();
        for tenure in tenures {
            let transaction = |number: u64| {
                let space = if number.is_multiple_of(7) { Space::Queue } else { Space::User };
                let key = Key::new(space, &(number % 350).to_string());
                let time = 1 + number * u64::from(tenure.0) % 11;
                let byte = (time != 4).then_some((number % 50) as u8 + 50 * tenure.0 as u8);
                if expected.get(&key).is_none_or(|last| last.0 <= time) {
                    expected.insert(key.clone(), (time, byte));
                }
                let value = byte.map(|byte| vec![byte; 100_000].into());
                let writes = vec![Write { key, value, meaning: Meaning::Set }];
                let (snapshot, workflow, explained) = Default::default();
                Transaction { time: Version(time), snapshot, workflow, writes, explained }
            };
            let segment = Vec::from_iter((0..400).map(transaction));
            archive.put(timeline, Name::Segment(tick, tenure), segment).await.unwrap();
        }
        let cut = PartName::Cut(tick, tenures.into());
        let parts = archive.pieces(timeline, Tick(0), cut).await.unwrap();
        let parts: Vec<Part> = parts.try_collect().await.unwrap();
        assert!(parts.iter().map(|part| part.is_continued).eq([false, true, true, true]));
        for Part { batches, queued, .. } in parts {
            for (key, value) in batches.into_iter().flat_map(LoadWrites::into_writes).chain(queued)
            {
                assert_eq!(expected.remove(&key).unwrap().1, value.map(|value| value[0]));
            }
        }
        assert!(expected.is_empty());
    }

    #[test]
    fn a_cut_loads_each_keys_latest_write_and_of_those_that_share_a_time_the_last() {
        let mut busy = vec![(9, Some("2")); 100];
        busy.push((9, None));
        let segments = vec![segment(&[(1, Some("1"))]), segment(&busy), segment(&[(5, Some("3"))])];
        let part = Part::of_cut(2, segments);
        assert_eq!(part.batches, Part::new(2, [(Key::user("a"), None)]).batches);
        assert_eq!(part.queued, [(Key::new(Space::Queue, "q"), None)]);
    }
}
