//! Writes a [`FleetView`] so that the last release's commands can read it, and reads it back whole.

use driftnet_shore::FleetView;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(fleet: &FleetView, out: S) -> Result<S::Ok, S::Error> {
    fleet.clone().with_stand_ins().serialize(out)
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<FleetView, D::Error> {
    FleetView::deserialize(input).map(FleetView::without_stand_ins)
}

pub mod optional {
    use super::*;

    pub fn serialize<S: Serializer>(fleet: &Option<FleetView>, out: S) -> Result<S::Ok, S::Error> {
        fleet.clone().map(FleetView::with_stand_ins).serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<FleetView>, D::Error> {
        Ok(Option::deserialize(input)?.map(FleetView::without_stand_ins))
    }
}

#[cfg(test)]
mod tests {
    use driftnet_release::Version;
    use driftnet_shore::{Alert, AuditAction, Entry, History, Unproven};
    use serde_json::{Value, json};

    use super::*;
    use crate::requests::{Reply, wire};

    fn fleet(may_be_old: Unproven) -> FleetView {
        let actions =
            [AuditAction::Alerted(Alert::Split), AuditAction::Paused, AuditAction::Cleared(Alert::Split)];
        serde_json::from_value(json!({
            "track": "default", "unix_s": 0, "recovered": false, "restored": false, "may_be_old": may_be_old,
            "alerts": [Alert::CannotSave, Alert::Split, Alert::HearsNoBoat],
            "boats": [], "shores": [], "gateways": [], "history": History::default(),
            "audit": actions.map(|it| Entry::new(0, Version::FACTORY, it)),
        }))
        .unwrap()
    }

    #[test]
    fn a_command_of_0_4_0_meets_no_kind_that_it_lacks() {
        let (mut fleet, alert) = (fleet(Unproven::Restored), Alert::PlanLost(Version(2)));
        fleet.alerts.insert(1, alert.clone());
        fleet.audit[1].action = AuditAction::Alerted(alert);
        let mut fields = json!(fleet.clone().with_stand_ins());
        assert_eq!(serde_json::from_value::<FleetView>(fields.clone()).unwrap().without_stand_ins(), fleet);
        fields["displaced_since_0_4_0"].take();
        assert!(!fields.to_string().contains("plan_lost"));
    }

    #[test]
    fn a_command_of_0_3_0_meets_no_kind_that_it_lacks_and_this_release_loses_none() {
        for (why, shown) in [
            (Unproven::Unanswered { answered: 1, needed: 3 }, "few_boats"),
            (Unproven::Overtaken, "restored"),
        ] {
            let fleet = fleet(why);
            let bytes = wire::encode(&Reply::Obeyed(fleet.clone()));
            let fields: Value = wire::receive(&mut &bytes[..], u32::MAX).unwrap();
            let fields = &fields["Obeyed"];
            assert_eq!(fields["alerts"], json!(["cannot_save", "hears_no_boat"]));
            assert!([0, 2].iter().all(|at| fields["audit"][at]["action"]["declared"].is_object()));
            assert_eq!(fields["may_be_old"]["because"], shown);
            let Ok(Reply::Obeyed(read)) = wire::receive(&mut &bytes[..], u32::MAX) else {
                panic!("unreadable")
            };
            assert_eq!(read, fleet);
        }
    }
}
