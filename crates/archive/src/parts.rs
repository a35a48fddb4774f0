//! The writes that a [load](leaseflow_protocol::load) takes, encoded for their batches on the thread
//! that has read them.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, future, stream};
use leaseflow_protocol::feed::{Transaction, Write};
use leaseflow_protocol::load::{LoadWrites, PartName, PartObjects};
use leaseflow_protocol::{Key, Space, Value, Version};

use crate::error::Error;
use crate::layout::Name;
use crate::objects::{Archive, aside, compute};

const SEGMENTS_AT_ONCE: usize = 32;
const BATCH_BYTES: usize = 512 << 10;

impl Archive {
    /// Once this is polled, it goes on by itself.
    pub async fn part(&self, name: PartName) -> Result<Part, Error> {
        let (archive, version, timeline) = (self.clone(), name.version(), name.timeline);
        let read = async move {
            let objects = objects_of(&name);
            if let [page @ Name::Page(..)] = objects[..] {
                let take = |part: &mut Part, (key, value)| part.take((key, Some(value)));
                return archive.fold(timeline, page, Part::new(version, []), take).await;
            }
            let read = |segment| archive.fold(timeline, segment, Segment::default(), Segment::take);
            let segments = stream::iter(objects).map(read).buffered(SEGMENTS_AT_ONCE);
            let segments = segments.try_collect().await?;
            compute(move || Part::of_cut(version, segments)).await
        };
        aside(read).await?
    }

    /// Fails unless each of its objects is there, and whole. It gives their size in bytes.
    pub async fn check_part(&self, name: &PartName) -> Result<usize, Error> {
        let checks = stream::iter(objects_of(name)).map(|it| self.check(name.timeline, it));
        let sizes = checks.buffer_unordered(SEGMENTS_AT_ONCE);
        sizes.try_fold(0, |sum, bytes| future::ok(sum + bytes)).await
    }
}

fn objects_of(name: &PartName) -> Vec<Name> {
    match &name.objects {
        PartObjects::Page(number) => vec![Name::Page(name.after, *number)],
        PartObjects::Segments(tick, all) => {
            all.iter().map(|it| Name::Segment(*tick, *it)).collect()
        }
    }
}

/// Some writes, each of another key. A source always gives the same parts, in the same order.
pub struct Part {
    /// It never falls from one to the next.
    pub version: u32,
    /// Each is for one call.
    pub batches: Vec<LoadWrites>,
    /// The queues' keys, which are not loaded as they are.
    pub queued: Vec<(Key, Option<Value>)>,
}

impl Part {
    /// Of some of a source's writes.
    pub fn new(version: u32, writes: impl IntoIterator<Item = (Key, Option<Value>)>) -> Self {
        let mut part = Self { version, batches: Vec::new(), queued: Vec::new() };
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

/// One tenure's writes in one cut.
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
    use leaseflow_protocol::feed::Meaning;

    use super::*;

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
