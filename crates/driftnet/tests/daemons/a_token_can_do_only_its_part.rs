//! No request stops shore, and no answer holds a key.

use std::{fs, process::Command};

use serde_json::{Value, json};

use crate::harbour::Harbour;

#[test]
fn the_role_is_checked_before_anything_is_parsed() {
    let harbour = Harbour::with_api(&["auk"]);
    let [viewer, releaser] = ["view", "release"].map(|role| harbour.holder(role, role));
    let description = viewer.curl("GET /v1/openapi.json", "").1;
    let mut tried = 0;
    for (path, methods) in description["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let holder = match operation["summary"].as_str().unwrap().rsplit_once("Role: ") {
                Some((_, "publish." | "approve." | "release.")) => &viewer,
                Some((_, "admin.")) => &releaser,
                _ => continue,
            };
            let line = format!("{} {}?junk", method.to_uppercase(), path.replace(['{', '}'], ""));
            assert_eq!(holder.curl(&line, "junk").0, 403, "{line}");
            tried += 1;
        }
    }
    assert!(tried >= 18, "{tried}");
}

/// Each copy of `body` that has one of its values replaced by an extreme one.
fn spoilt(body: &Value) -> Vec<Value> {
    let with = |place: Value, value| {
        let mut body = body.clone();
        match place.as_str() {
            Some(key) => body[key] = value,
            None => body[place.as_u64().unwrap() as usize] = value,
        }
        body
    };
    let parts: Vec<_> = match body {
        Value::Object(fields) => fields.iter().map(|(key, it)| (json!(key), it)).collect(),
        Value::Array(items) => items.iter().enumerate().map(|(at, it)| (json!(at), it)).collect(),
        Value::Number(_) => {
            return vec![
                json!(0),
                json!(-1),
                json!(5e-324),
                json!(1e308),
                json!(u16::MAX),
                json!(u32::MAX),
                json!(u64::MAX),
            ];
        }
        Value::String(_) => {
            let texts = [
                "",
                "NaN",
                "inf",
                "0s",
                "18446744073709551615s 1000ms",
                "9999999999y",
                "x:lower:1e308",
                &"é".repeat(300),
            ];
            return texts.map(Value::from).into();
        }
        _ => return Vec::new(),
    };
    let each = parts
        .into_iter()
        .flat_map(|(place, it)| spoilt(it).into_iter().map(move |it| with(place.clone(), it)));
    each.chain(body.is_array().then(|| json!([]))).collect()
}

#[test]
fn no_extreme_value_in_an_order_makes_shore_panic() {
    let harbour = Harbour::with_api(&["auk", "brant"]);
    harbour.wait_until("shore has met a boat", || harbour.status("shore")["fleet"]["recovered"] == true);
    let admin = harbour.holder("ana", "admin");
    let labels = json!({ "only": [], "never": [] });
    let metric = json!({ "name": "x", "better": "lower", "drop": 1 });
    let watch = json!({ "soak_s": 300, "drop": 300, "metrics": [metric] });
    let picks = json!({ "pin": ["auk"], "exclude": [] });
    let plan = json!({ "stages": [50, 100], "watch": watch, "gate": true, "picks": picks, "hold_back": { "percent": 2, "for_s": 9 } });
    let length = json!({ "secs": 1, "nanos": 0 });
    let requests = [
        (
            "releases/2/rollout",
            json!({ "stages": ["50%", 100], "gate": true, "soak": "5m", "drop": 0.1, "metric": ["x:lower:1"], "hold_back_for": "1h" }),
        ),
        ("releases/2/stage", json!({ "percent": 50, "soak": "5m", "drop": 0.1, "pin": ["auk"] })),
        ("releases/2/retry", json!({ "boats": ["auk"] })),
        ("deliveries", json!({ "order": "cap", "percent": 50, "length": "1s" })),
        ("hold", json!({ "boats": { "names": ["auk"] }, "length": "1s" })),
        ("logs", json!({ "boats": { "names": ["auk"] } })),
        ("tokens", json!({ "name": "job", "role": "view" })),
        ("order", json!({ "Begin": [3, plan] })),
        ("order", json!({ "Stage": { "version": 3, "percent": 50, "watch": watch, "picks": picks } })),
        (
            "order",
            json!({ "Hold": { "boats": { "names": ["auk"], "labels": labels }, "length": length, "on_every_track": true } }),
        ),
        ("order", json!({ "MakeToken": { "name": "other", "role": "view", "hash": "00" } })),
        ("order", json!({ "Abort": 3 })),
    ];
    [2, 3].into_iter().for_each(|version| harbour.publish(version));
    for (route, sound) in requests {
        let line = format!("POST /v1/{route}");
        let (status, answer) = admin.curl(&line, &sound.to_string());
        assert_ne!(status, 400, "{sound} is not what {route} takes: {answer}");
        for body in spoilt(&sound) {
            let (status, answer) = admin.curl(&line, &body.to_string());
            assert!(status < 500, "{route} with {body}: {status} {answer}");
            assert_eq!(admin.curl("GET /v1/status", "").0, 200, "after {body}");
        }
    }
    assert!(!harbour.read("shore/log").contains("panicked"));
}

#[test]
fn a_backup_by_the_api_has_no_key_wherever_the_config_keeps_it() {
    for identity in ["data/identity", "data/logs/keys"] {
        let mut harbour = Harbour::new(&["auk"]);
        let at = |place: &str| harbour.path("shore").join(place);
        let own = rcgen::generate_simple_self_signed([crate::api::HOST_NAME.into()]).unwrap();
        fs::create_dir(at("data/logs")).unwrap();
        fs::rename(at("identity"), at(identity)).unwrap();
        fs::copy(at(identity).join("rollout.key"), at("data/rollout.key.old")).unwrap();
        fs::write(at("data/logs/tls"), own.signing_key.serialize_pem()).unwrap();
        fs::write(at("own.pem"), own.cert.pem()).unwrap();
        harbour.open_api("shore", "certificate = 'own.pem'\nkey = 'data/logs/tls'");
        fs::write(
            at("driftnet.toml"),
            format!("identity = '{identity}'\n{}", harbour.read("shore/driftnet.toml")),
        )
        .unwrap();
        harbour.start("shore");

        let mut fetch = harbour.holder("ana", "admin").curl_command("GET /v1/backup");
        harbour.copy("shore/own.pem", "shore/data/api-ca.pem");
        assert_eq!(fetch.args(["-o", "backup.tar"]).output().unwrap().stdout, b"\n200");
        let holds = |text| {
            Command::new("grep")
                .args(["-qE", text])
                .arg(harbour.path("backup.tar"))
                .status()
                .unwrap()
                .success()
        };
        assert!(holds("data/records.a") && !holds("driftnet-[a-z]+-key|PRIVATE KEY"), "{identity}");
    }
}

#[test]
fn a_stage_that_looks_like_a_fraction_is_refused_by_the_command_and_by_the_route() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.publish(2);
    let job = harbour.holder("job", "release");
    job.refused("stage 2 --percent 0.25", "25%");
    assert_eq!(job.curl("POST /v1/releases/2/stage", r#"{"percent": 0.25}"#).0, 400);
    job.ok("stage 2 --percent 0.25%");
}
