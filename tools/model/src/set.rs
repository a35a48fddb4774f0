//! A very small set.

/// Sorted, so that the order of insertion does not tell two states apart.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Set<T>(Vec<T>);

impl<T> Default for Set<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy + Ord> Set<T> {
    pub(crate) fn insert(&mut self, member: T) {
        if let Err(position) = self.0.binary_search(&member) {
            self.0.insert(position, member);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = T> {
        self.0.iter().copied()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn remove_if(&mut self, is_gone: impl Fn(T) -> bool) {
        self.0.retain(|&member| !is_gone(member));
    }
}
