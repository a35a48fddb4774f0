//! What the steps of the models are written with.
//!
//! A step is a method that returns `None` where it is not allowed, so its conditions come first.

/// Adds a sentence to the story, if one is being told.
macro_rules! tell {
    ($world:ident, $($sentence:tt)+) => {
        if let Some(story) = &mut $world.story {
            story.push(format!($($sentence)+));
        }
    };
}
pub(crate) use tell;

/// Disallows the step unless `condition` holds.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Takes one from an allowance, and disallows the step if none is left.
pub(crate) fn spend(allowance: &mut u8) -> Option<()> {
    *allowance = allowance.checked_sub(1)?;
    Some(())
}
