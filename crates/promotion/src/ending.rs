//! How a standby's load ends, and what becomes of any load once the store may have gone back.
//!
//! A shard notes the end of its load only when it has all of it. So one that lacks that note may lack
//! anything, and one that has it may have clients' writes. No tenure serves while a shard lacks it.

use leaseflow_protocol::FencingToken;
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::standby::{Followed, Following, Opening, Promotion};

/// What replaces the load once all is loaded from `followed`. `None` if that no longer counts.
pub fn ending(
    load: &Load,
    (followed, token): (&Followed, FencingToken),
    following: &Following,
) -> Option<Load> {
    let is_current = load.stage == LoadStage::Loading
        && !load.is_in_doubt()
        && Followed::of(load).as_ref() == Some(followed);
    let source = source_with(followed, opening_of(followed, following));
    is_current.then(|| Load { stage: LoadStage::Ending, source, token, ..load.clone() })
}

/// What must replace the load before a succession is completed, if anything.
///
/// `is_ended_everywhere` is whether every shard says so. It counts only for a standby.
pub fn after_going_back(
    load: &Load,
    is_ended_everywhere: bool,
    following: &Following,
) -> Option<Load> {
    use LoadStage::{Ended, Ending, Loading};
    let doubted =
        |source| Some(Load { source, stage: Loading, parts: Load::PARTS_UNKNOWN, ..load.clone() });
    let followed = match (load.stage, Followed::of(load)) {
        _ if load.is_in_doubt() => return None,
        // Even one that is loading, since a worker of the last incarnation may be about to end it.
        (Loading, _) | (Ending, None) => return doubted(load.source.clone()),
        (Ending | Ended, Some(followed)) => followed,
        _ => return None,
    };
    let opening = match followed.opening {
        Some(Opening::At { timeline, cut, is_whole }) if !is_ended_everywhere => {
            // A shard that has served is loaded again without what clients wrote there.
            let is_whole = is_whole && load.stage == Ending;
            return doubted(source_with(&followed, Opening::At { timeline, cut, is_whole }));
        }
        Some(_) => return None,
        None if load.stage == Ended && !is_ended_everywhere => Opening::Torn,
        None => opening_of(&followed, following),
    };
    Some(Load { source: source_with(&followed, opening), ..load.clone() })
}

/// Whether a release before cluster version 25 promoted this standby, and its cut is still not noted.
pub fn lacks_opening(load: &Load) -> bool {
    matches!(load.stage, LoadStage::Ending | LoadStage::Ended)
        && Followed::of(load).is_some_and(|followed| followed.opening.is_none())
}

fn opening_of(followed: &Followed, following: &Following) -> Opening {
    Opening::At {
        timeline: followed.timeline,
        cut: followed.cut_of(following.released),
        is_whole: following.promotion == Promotion::Concluded { is_whole: true },
    }
}

fn source_with(followed: &Followed, opening: Opening) -> String {
    Followed { opening: Some(opening), ..followed.clone() }.source()
}
