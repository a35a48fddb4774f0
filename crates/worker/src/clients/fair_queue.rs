//! Sharing one thread's time: hierarchical start-time fair queueing (Goyal, Vin and Cheng).
//!
//! An item's *path* names a lane at each level. Lanes with the same parent get equal time while they
//! have items, however many those are. Items with the same path keep their order.

use std::collections::VecDeque;
use std::time::Duration;

/// All paths must be of one length.
pub(super) struct FairQueue<T> {
    items: VecDeque<T>,
    lanes: Vec<Lane<T>>,
    /// How much time a lane would have had that always had items.
    virtual_time: Duration,
}

struct Lane<T> {
    name: u64,
    /// The virtual time at which its next turn is due.
    due: Duration,
    queue: FairQueue<T>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), lanes: Vec::new(), virtual_time: Duration::ZERO }
    }
}

impl<T> FairQueue<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.items.is_empty() && self.lanes.iter().all(|lane| lane.queue.is_empty())
    }

    pub(super) fn push(&mut self, path: &[u64], item: T) {
        let Some((&name, rest)) = path.split_first() else { return self.items.push_back(item) };
        let place = self.lanes.iter().position(|lane| lane.name == name).unwrap_or_else(|| {
            self.lanes.push(Lane { name, due: self.virtual_time, queue: Self::default() });
            self.lanes.len() - 1
        });
        self.lanes[place].queue.push(rest, item);
    }

    /// The item whose turn it is. It is to be [charged](Self::charge) for before the next is taken.
    pub(super) fn pop(&mut self) -> Option<T> {
        // An empty lane is remembered for as long as it has had more than its share.
        self.lanes.retain(|lane| lane.due > self.virtual_time || !lane.queue.is_empty());
        let busy = self.lanes.iter_mut().filter(|lane| !lane.queue.is_empty());
        let Some(next) = busy.min_by_key(|lane| lane.due) else { return self.items.pop_front() };
        self.virtual_time = self.virtual_time.max(next.due);
        next.queue.pop()
    }

    pub(super) fn charge(&mut self, path: &[u64], time: Duration) {
        let Some((&name, rest)) = path.split_first() else { return };
        let others = self.lanes.iter().filter(|lane| lane.name != name && !lane.queue.is_empty());
        // Or lanes that are always new would keep the others waiting for ever.
        self.virtual_time += time / (1 + others.count() as u32);
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.name == name) {
            lane.due += time;
            lane.queue.charge(rest, time);
        }
    }

    /// Moves the items that are unwanted to `removed`.
    pub(super) fn remove_if(&mut self, is_unwanted: &impl Fn(&T) -> bool, removed: &mut Vec<T>) {
        for _ in 0..self.items.len() {
            match self.items.pop_front_if(|item| is_unwanted(item)) {
                Some(item) => removed.push(item),
                None => self.items.rotate_left(1),
            }
        }
        self.lanes.iter_mut().for_each(|lane| lane.queue.remove_if(is_unwanted, removed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYER: [u64; 2] = [0, 0];

    /// How many of 10,000 ms go to one who sends items of 2 ms one at a time, beside a flood that
    /// keeps 100 of `flood_ms` waiting.
    fn payers_ms(flood_ms: u64, path_of: fn(u64) -> [u64; 2]) -> u64 {
        let (mut queue, mut paths) = (FairQueue::default(), (1..).map(path_of));
        paths.by_ref().take(100).chain([PAYER]).for_each(|path| queue.push(&path, path));
        let (mut all_ms, mut own_ms) = (0, 0);
        while all_ms < 10_000 {
            let path = queue.pop().unwrap();
            let (next, ms) =
                if path == PAYER { (PAYER, 2) } else { (paths.next().unwrap(), flood_ms) };
            queue.charge(&path, Duration::from_millis(ms));
            queue.push(&next, next);
            all_ms += ms;
            own_ms += if path == PAYER { ms } else { 0 };
            assert!(queue.lanes.iter().all(|lane| lane.queue.lanes.len() < 300));
        }
        own_ms
    }

    #[test]
    fn a_flood_of_cheaper_or_dearer_items_leaves_another_lane_its_share() {
        for flood_ms in [1, 50] {
            assert!((4900..=5100).contains(&payers_ms(flood_ms, |_| [0, 1])));
            assert!((4900..=5100).contains(&payers_ms(flood_ms, |number| [1, number])));
        }
    }

    #[test]
    fn lanes_that_are_always_new_starve_no_other() {
        assert!(payers_ms(1, |number| [0, number]) >= 90);
    }

    #[test]
    fn what_is_not_removed_keeps_its_order() {
        let (mut queue, mut removed) = (FairQueue::default(), Vec::new());
        (0..5).for_each(|item| queue.push(&PAYER, item));
        queue.remove_if(&|item| item % 2 == 1, &mut removed);
        assert_eq!(removed, [1, 3]);
        assert!(std::iter::from_fn(|| queue.pop()).eq([0, 2, 4]));
    }
}
