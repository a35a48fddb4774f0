//! A standby whose lanes load in any order, and whose requests may reach its store late.

use leaseflow_promotion::{
    GUARD_REQUEST_INTERVAL_MS, PULSE_INTERVAL_MS, SILENCE_MS_MAX, Sight, Step, Takeover,
};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::standby::{
    Consent, Followed, Following, LANES, PartOf, Promotion, StandbyRequest,
};
use leaseflow_protocol::store::MetaRequest;
use rand::Rng;

use crate::archive::{Archive, PAGES};
use crate::primary::Primary;
use crate::{Fault, Site, World};

#[derive(Default)]
pub(crate) struct Standby {
    pub(crate) site: Site,
    name: usize,
    asked_ms: u64,
    /// The load's revision, and what it follows.
    followed: Option<(u64, Followed)>,
    takeover: Takeover,
    /// Requests on their way, and when each arrives.
    late: Vec<(u64, StandbyRequest)>,
    /// With how many commits, and whether it said that those are all.
    pub(crate) opened: Option<(usize, bool)>,
}

fn is_taken_for_dead_rightly(world: &World, primary: &Primary) -> bool {
    world.now_ms - primary.lived_ms >= SILENCE_MS_MAX - PULSE_INTERVAL_MS
}

impl Standby {
    pub(crate) fn new(name: usize, asked_ms: u64) -> Self {
        Self { name, asked_ms, ..Self::default() }
    }

    pub(crate) fn step(&mut self, world: &mut World, primary: &Primary) {
        for (_, request) in self.late.extract_if(.., |(due_ms, _)| *due_ms <= world.now_ms) {
            self.site.tell(ArchiveRequest::Standby(request));
        }
        if self.site.has_any(&[Fault::Crash]) {
            self.takeover = Takeover::default();
        } else if self.site.has_any(&[Fault::ArchiveDown]) {
            self.takeover.handle_failure();
        }
        let is_able =
            self.site.runs() && self.site.reads() && !self.site.has_any(&[Fault::StoreDown]);
        let Some(followed) = self.duty(world).filter(|_| is_able && self.opened.is_none()) else {
            return;
        };
        if self.site.writes() && world.now_ms.is_multiple_of(GUARD_REQUEST_INTERVAL_MS) {
            world.archive.guard_request = Some(world.now_ms.to_le_bytes());
        }
        if world.now_ms >= self.asked_ms {
            self.site.tell(ArchiveRequest::Standby(StandbyRequest::Promote(None)));
        }
        let following = self.site.progress().standby;
        self.load(world, &followed, &following);
        match following.promotion {
            Promotion::Concluded { is_whole } if following.loaded() >= following.released => {
                let cuts = &world.archive.timelines[&followed.timeline].cuts;
                self.opened = Some((cuts[&followed.cut_of(following.released)].commits, is_whole));
            }
            Promotion::Asked => self.take_over(world, primary, &followed, following),
            _ => {}
        }
    }

    fn duty(&mut self, world: &mut World) -> Option<Followed> {
        let Some(load) = self.site.meta.view().load else {
            let (timeline, good_from) = world.archive.latest_base()?;
            let (after, (url, owner)) = (good_from.previous(), Default::default());
            let followed = Followed {
                url,
                owner,
                timeline,
                after,
                pages: PAGES,
                good_from,
                first_part: 0,
                opening: None,
            };
            let (stage, source) = (LoadStage::Loading, followed.source());
            let load = Box::new(Load { revision: 1, stage, source, ..Load::default() });
            self.site.ask(MetaRequest::ReplaceLoad { load, tenures: 0, by: None });
            return None;
        };
        if self.followed.as_ref().is_none_or(|(revision, _)| *revision != load.revision) {
            if self.followed.replace((load.revision, Followed::of(&load)?)).is_some() {
                let is_claimed = world.archive.promoted == Some(self.name);
                world.reached.insert(if is_claimed {
                    "a crossing after the claim"
                } else {
                    "a crossing"
                });
            }
            self.takeover = Takeover::default();
        }
        self.followed.clone().map(|(_, followed)| followed)
    }

    fn send(&mut self, world: &mut World, request: StandbyRequest) {
        if world.random.random_ratio(1, 3) {
            self.late.push((world.now_ms + world.random.random_range(0..20_000), request));
        } else {
            self.site.tell(ArchiveRequest::Standby(request));
        }
    }

    fn can_read(&self, archive: &Archive, followed: &Followed, part: u64) -> bool {
        let tick =
            if let PartOf::Cut(tick) = followed.part(part) { tick } else { followed.good_from };
        let written_ms = archive.timelines[&followed.timeline].cuts[&tick].written_ms;
        self.site.since_ms(Fault::Damage).is_none_or(|since_ms| written_ms < since_ms)
    }

    fn load(&mut self, world: &mut World, followed: &Followed, following: &Following) {
        let (released, mut is_at_rest) = (following.released, true);
        for part in (0..LANES).map(|lane| following.next_in(lane)).filter(|it| *it < released) {
            let can_read = self.can_read(&world.archive, followed, part);
            is_at_rest &= !can_read;
            if can_read
                && following.loaded() >= followed.parts_before(part)
                && !self.site.has_any(&[Fault::FullDisk])
                && world.random.random()
            {
                self.send(world, StandbyRequest::Loaded(part));
            }
        }
        let parts = followed.parts_through(world.archive.last_cut(followed.timeline));
        if parts > released {
            self.send(world, StandbyRequest::Release(parts));
        }
        let (timeline, good_from) = world.archive.latest_base().unwrap();
        let next = followed.next(timeline, good_from.previous()..good_from, PAGES);
        if timeline > followed.timeline
            && is_at_rest
            && self.can_read(&world.archive, &next, next.first_part)
        {
            self.send(
                world,
                StandbyRequest::Cross { released, to: next.source(), token: Default::default() },
            );
        }
    }

    fn take_over(
        &mut self,
        world: &mut World,
        primary: &Primary,
        followed: &Followed,
        following: Following,
    ) {
        let (archive, timeline) = (&world.archive, followed.timeline);
        if archive.promoted.is_some_and(|name| name != self.name) {
            world.reached.insert("a rival's claim");
            return;
        }
        let sight = Sight {
            followed: archive.signs(timeline),
            later: (archive.latest() > timeline).then(|| archive.signs(archive.latest())),
            has_later_base: archive.latest_base().unwrap().0 > timeline,
            is_claimed: archive.promoted.is_some(),
            is_guarded: archive.marks.is_guarded(),
            consent: world.consent,
            following,
            ended_ms: world.now_ms,
        };
        let listed = followed.parts_through(archive.last_cut(timeline));
        let can_reach = |standby: &Self, parts| {
            !standby.site.has_any(&[Fault::FullDisk])
                && (sight.following.loaded()..parts)
                    .all(|it| standby.can_read(archive, followed, it))
        };
        let mut step = self.takeover.poll(world.now_ms, followed, &sight);
        if let Step::Check(last) = step {
            if !can_reach(self, followed.parts_through(last)) || !self.site.writes() {
                world.reached.insert("a failed check");
                self.takeover.handle_failure();
                return;
            }
            step = self.takeover.poll(world.now_ms, followed, &sight);
        }
        match step {
            Step::Claim => {
                assert!(can_reach(self, listed), "it stops the primary, and cannot take over");
                if sight.later.is_some() {
                    assert!(is_taken_for_dead_rightly(world, primary), "it claims across a gap");
                    world.reached.insert("a claim behind a gap");
                }
                world.archive.promoted = Some(self.name);
            }
            Step::Conclude(request) => {
                if let StandbyRequest::Conclude { parts, is_whole: false } = request {
                    assert!(
                        is_taken_for_dead_rightly(world, primary),
                        "it gives up on a primary that lives"
                    );
                    assert!(world.consent > Consent::None, "it loses commits unasked");
                    assert!(parts == listed && !sight.has_later_base, "a restore would have more");
                }
                self.send(world, request);
            }
            Step::AwaitConsent(needed) => {
                world.reached.insert(match needed {
                    Consent::PrimaryIsStopped => "a wait for the operator to stop the primary",
                    _ => "a wait for consent",
                });
            }
            Step::AwaitLoading | Step::AwaitPrimary | Step::AwaitLease | Step::Check(_) => {}
        }
    }
}
