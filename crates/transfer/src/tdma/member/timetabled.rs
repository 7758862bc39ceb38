//! How a member comes by the schedule's [timetable](crate::tdma::timetable), passes it on, and gives it up.

use driftnet_base::BoatId;

use super::Member;
use crate::tdma::{Beacon, Message, Timetable, topology::Topology};
use crate::{Context, Payload};

impl Member {
    /// The first timetable that a boat hears lasts as long as the schedule.
    pub fn hear_timetable(&mut self, cx: &mut Context, topology: &mut Topology, timetable: &Timetable) {
        if self.timetable.is_none()
            && reason_to_do_without(cx, topology).is_none()
            && timetable.tag == self.timing.schedule.tag()
            && self.timing.round.params.phase.is_some()
            && timetable.is_credible(cx.neighbours)
        {
            note!(cx, "timetable", "taken", phase = timetable.phase_of(cx.id));
            self.timetable = Some(timetable.clone());
            self.review_timetable(cx, topology);
        }
    }

    /// Keeps a sender a delegate.
    pub fn review_timetable(&mut self, cx: &mut Context, topology: &mut Topology) {
        if let Some(reason) = reason_to_do_without(cx, topology)
            && self.timetable.take().is_some()
        {
            note!(cx, "timetable", reason);
        }
        if self.timetabled_phase(cx.id).is_some() {
            topology.role.name(cx.now);
        }
    }

    pub(super) fn timetabled_phase(&self, boat: BoatId) -> Option<u8> {
        self.timetable.as_ref()?.phase_of(boat)
    }

    pub(super) fn is_timetabled_next(&self, boat: BoatId) -> bool {
        self.timetabled_phase(boat).is_some_and(|phase| self.timing.round.phase_after(1) == Some(phase))
    }

    /// The timetable spreads with the schedule. Later its senders repeat it for any boat that has missed it, since
    /// every boat hears one of them.
    pub(super) fn timetable_to_tell(&self, own: BoatId, beacon: &Beacon) -> Option<Payload> {
        let is_due = beacon.schedule.is_some() && self.since.joined <= 1
            || self.election.step == 0 && self.is_timetabled_next(own);
        self.timetable.as_ref().filter(|_| is_due).map(|it| Payload::new(&Message::Timetable(it.clone())))
    }
}

fn reason_to_do_without(cx: &Context, topology: &Topology) -> Option<&'static str> {
    // A timetable is unsigned, and may be the very lie that has made the fleet wary.
    cx.is_wary.then_some("wary").or(topology.mooring.is_under_way(cx.now).then_some("under_way"))
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Coordinates, EARTH_RADIUS, Position};

    use super::*;
    use crate::tdma::{
        Config,
        testing::{SCHEDULE, World, joined},
    };

    fn member(world: &mut World, phase: Option<u8>) -> Member {
        let mut timing = joined(&world.cx());
        timing.round.params.phase = phase;
        Member::new(&mut world.cx(), Config::default(), timing).unwrap()
    }

    fn with_sender(boat: u16, tag: u8) -> Timetable {
        Timetable { tag, senders: [vec![BoatId::SHORE], vec![BoatId(boat)], Vec::new()] }
    }

    #[test]
    fn a_sender_becomes_a_delegate_and_no_later_timetable_replaces_the_first() {
        let (mut world, mut topology) = (World::new(5), Topology::default());
        let mut member = member(&mut world, Some(0));
        for boat in [5, 6] {
            member.hear_timetable(&mut world.cx(), &mut topology, &with_sender(boat, SCHEDULE.tag()));
        }
        assert!(topology.role.is_delegate && member.is_timetabled_next(BoatId(5)));
        assert!(!member.is_timetabled_next(BoatId(6)) && !member.is_timetabled_next(BoatId::SHORE));
    }

    #[test]
    fn a_timetable_is_refused_for_another_schedule_or_for_rounds_with_no_phase() {
        for (phase, tag) in [(Some(0), !SCHEDULE.tag()), (None, SCHEDULE.tag())] {
            let mut world = World::new(5);
            let mut member = member(&mut world, phase);
            member.hear_timetable(&mut world.cx(), &mut Topology::default(), &with_sender(5, tag));
            assert_eq!(member.timetable, None);
        }
    }

    #[test]
    fn a_wary_boat_drops_its_timetable_and_takes_no_other() {
        let (mut world, topology) = (World::new(5), &mut Topology::default());
        let (mut member, timetable) = (member(&mut world, Some(0)), with_sender(5, SCHEDULE.tag()));
        member.hear_timetable(&mut world.cx(), topology, &timetable);
        world.is_wary = true;
        member.review_timetable(&mut world.cx(), topology);
        member.hear_timetable(&mut world.cx(), topology, &timetable);
        assert_eq!(member.timetable, None);
    }

    #[test]
    fn a_boat_keeps_its_timetable_through_the_errors_of_its_fixes_and_not_once_it_moves() {
        let (mut world, topology) = (World::new(5), &mut Topology::default());
        let mut member = member(&mut world, Some(0));
        member.hear_timetable(&mut world.cx(), topology, &with_sender(5, SCHEDULE.tag()));
        let is_kept = [0.0, 20.0, -20.0, 60.0].map(|metres: f64| {
            let latitude = (metres / EARTH_RADIUS).to_degrees();
            topology.mooring.review(world.now, Position::new(Coordinates { latitude, longitude: 0.0 }));
            member.review_timetable(&mut world.cx(), topology);
            member.timetable.is_some()
        });
        assert_eq!(is_kept, [true, true, true, false]);
    }
}
