//! Requests on the control socket, and what shore does with them. Each request has its own length.

use std::time::Duration;

use driftnet::{Access, Call, Request, Who, wire};
use driftnet_node::RadioKind;
use driftnet_release::{Allowance, BoatId, TrackName, Version};
use driftnet_shore::{Order, Picks, Plan, Role, Shown, Staging, Watch};

use crate::station::{MOVING, Station};

pub fn run(mut input: &[u8]) {
    let mut shore = Station::new(BoatId::SHORE, RadioKind::Links);
    let calls = std::iter::from_fn(|| wire::receive(&mut input, wire::LARGEST_CALL).ok());
    for Call { track, who, request, .. } in calls {
        shore.meet_a_boat();
        match request {
            Request::Order(order) => {
                let caller = Access::default().permit(&who, Some(Role::Release)).ok();
                _ = shore.node.order_as(shore.now, track, order, caller)
            }
            Request::Hold(lease) => _ = shore.node.hold(shore.now, TrackName::DEFAULT, lease),
            Request::Outline => _ = shore.node.ledger().outline().count(),
            _ => _ = (shore.node.status(), shore.node.fleet(shore.now)),
        }
        shore.wait(Duration::from_secs(5));
    }
}

pub(crate) fn orders() -> [Order; 16] {
    let (version, picks) =
        (Version(2), Picks { pin: vec!["1".into()], exclude: vec!["2".into()], ..Picks::default() });
    [
        Order::Stage(Staging { version, percent: 50.0, watch: Watch::default(), picks, named: None }),
        Order::Begin(version, Plan::default()),
        Order::Pause(version),
        Order::Resume(version),
        Order::Promote(version),
        Order::PromoteAsShown(Shown { version, percent: 25.0, verdict: None }),
        Order::Retry(version, vec!["1".into()]),
        Order::Waive(version, vec!["1".into()]),
        Order::Hold { boats: Default::default(), length: Duration::from_secs(60), on_every_track: true },
        Order::Air { allowance: Allowance::Capped(30), length: Duration::from_secs(60) },
        Order::Air { allowance: Allowance::All, length: Duration::from_secs(900) },
        Order::Vouch,
        Order::ResolveClone("1".into()),
        Order::RequireTwoPeople(true),
        Order::Approve(MOVING.0.model.index.to_string(), Box::new(Order::Begin(version, Plan::default()))),
        Order::Abort(version),
    ]
}

pub fn seeds() -> Vec<Vec<u8>> {
    let requests = orders().into_iter().map(Request::Order).chain([
        Request::Status,
        Request::Records,
        Request::Outline,
        Request::Submit,
        Request::Hold(Duration::MAX),
    ]);
    let call = |request| Call {
        track: TrackName::DEFAULT,
        who: Who::Dashboard("ana".into()),
        request,
        patience: Default::default(),
    };
    let requests: Vec<_> = requests.map(|request| wire::encode(&call(request))).collect();
    (0..requests.len()).map(|first| requests[first..].concat()).collect()
}
