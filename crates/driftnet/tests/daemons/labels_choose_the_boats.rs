use serde_json::{Value, json};

use crate::harbour::Harbour;

const BOATS: [&str; 4] = ["auk", "brant", "coot", "dunlin"];

fn labelled() -> Harbour {
    let harbour = Harbour::running(&BOATS);
    harbour.ok("label auk,brant,coot --add old-gpu --fleet fleet");
    harbour.ok("label dunlin --add new-gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour
}

fn staged(harbour: &Harbour, line: &str) -> Value {
    serde_json::from_str::<Value>(&harbour.at_shore(&format!("stage {line} --json"))).unwrap()["boats"].take()
}

#[test]
fn a_version_keeps_to_its_labels_even_at_100_percent() {
    let harbour = labelled();
    harbour.publish(2);
    assert_eq!(staged(&harbour, "2 --percent 30 --never new-gpu").as_array().unwrap().len(), 1);
    assert_eq!(staged(&harbour, "2 --percent 100"), json!(["auk", "brant", "coot"]));
    harbour.publish(3);
    assert_eq!(staged(&harbour, "3 --percent 100 --only new-gpu"), json!(["dunlin"]));
    harbour.wait_running("dunlin", 3);
    harbour.wait_running("coot", 2);

    harbour.at_shore("rollback 2");
    harbour.wait_running("coot", 1);
    harbour.wait_for("dunlin", "heard_rollback", 2);
    harbour.wait_running("dunlin", 3);
    assert_eq!((harbour.count("dunlin", "activated", 2), harbour.count("coot", "activated", 3)), (0, 0));
}

#[test]
fn a_selection_that_cannot_be_meant_is_refused_with_the_labels_that_exist() {
    let harbour = labelled();
    harbour.publish(2);
    let refused =
        |line, hints: &[&str]| harbour.refused(&format!("{line} --config shore/driftnet.toml"), hints);
    refused("rollout 2 --never new-gpus", &["no label new-gpus", "new-gpu (1), old-gpu (3)"]);
    refused("stage 2 --percent 50 --never new-gpu,old-gpu", &["no boat", "new-gpu (1), old-gpu (3)"]);
    refused("rollout 2 --only old-gpu --pin dunlin", &["labels of dunlin"]);
    staged(&harbour, "2 --percent 50 --only old-gpu");
    refused("stage 2 --percent 100 --only new-gpu", &["first staged with --only old-gpu"]);
    harbour.refused("label tern --add x --fleet fleet", &["tern", "auk, brant"]);
    harbour.refused("label auk --remove gpu --fleet fleet", &["no label gpu", "old-gpu (3)"]);
    assert!(harbour.at_shore("status --boats").contains("[new-gpu]"));
}

#[test]
fn a_label_in_another_letter_case_is_the_same_label() {
    let harbour = labelled();
    harbour.ok("label auk --add NEW-gpu --remove Old-GPU --fleet fleet");
    std::fs::write(harbour.path("boats.csv"), "name;labels\neider;ice-class\nfulmar;Ice-class,Old-gpu\n")
        .unwrap();
    harbour.at_shore("import fleet/amendments");
    harbour.publish(2);
    assert_eq!(staged(&harbour, "2 --percent 100 --never New-Gpu"), json!(["brant", "coot"]));

    harbour.ok("enrol --fleet fleet --out . --csv boats.csv --identity-only");
    let listed: Value = serde_json::from_str(&harbour.ok("label --fleet fleet --json")).unwrap();
    let labels = json!({"ice-class": ["eider", "fulmar"], "new-gpu": ["auk", "dunlin"], "old-gpu": ["brant", "coot", "fulmar"]});
    assert_eq!(listed["labels"], labels);
    harbour.refused("enrol --fleet fleet --out . Eider", &["already in the fleet"]);
}
