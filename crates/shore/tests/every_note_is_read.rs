//! A stored entry of the audit log is understood, or is shown as unreadable. None vanishes.

use bytes::Bytes;
use driftnet_shore::{AuditAction, Entry};
use serde_json::{Value, json};

/// Each kind of entry as 0.1.0 stored it, in hexadecimal, and as its `status --audit --json` printed it.
fn old_notes() -> impl Iterator<Item = (Entry, Value)> {
    include_str!("notes-0.1.0.txt").lines().map(|line| {
        let (note, printed) = line.split_once(' ').unwrap();
        (Entry::from_note(&hex::decode(note).unwrap().into()), serde_json::from_str(printed).unwrap())
    })
}

/// Whether `whole` has all that `part` has. It may have gained fields.
fn includes(whole: &Value, part: &Value) -> bool {
    match (whole, part) {
        (Value::Object(_), Value::Object(part)) => part.iter().all(|(key, it)| includes(&whole[key], it)),
        (Value::Array(whole), Value::Array(part)) => {
            whole.len() == part.len() && whole.iter().zip(part).all(|(whole, part)| includes(whole, part))
        }
        _ => whole == part,
    }
}

fn read(note: Value) -> Entry {
    Entry::from_note(&note.to_string().into())
}

#[test]
fn every_kind_that_the_first_release_wrote_keeps_all_its_fields() {
    for (entry, printed) in old_notes().filter(|(_, printed)| printed["action"]["judged"].is_null()) {
        assert!(includes(&json!(entry), &printed), "{printed} became {entry:?}");
    }
}

#[test]
fn an_old_finding_keeps_its_numbers_and_its_sentences() {
    let past = old_notes().filter_map(|(entry, printed)| match entry.action {
        AuditAction::PastVerdict(past) => Some((past, printed["action"]["judged"]["finding"].clone())),
        _ => None,
    });
    let [(sick, finding), (doubt, _)] = &past.collect::<Vec<_>>()[..] else { panic!("there are two") };
    for (name, value) in finding["evidence"].as_object().unwrap() {
        let kept = if value.is_u64() { json!(sick.counts[name]) } else { json!(sick)[name].clone() };
        assert_eq!(kept, *value, "{name}");
    }
    assert_eq!((sick.sick, sick.alert, sick.percent, sick.p_value), (true, false, 3.0, Some(2e-9)));
    assert_eq!(
        sick.grounds,
        "Staged: 20 of 27 unhealthy, score 0.713 (was 0.900), 2 failed to load, 1 keep restarting, 4 silent. \
         Others: 3 of 850 unhealthy, score 0.899 (was 0.900); p = 2e-9. Soaked or unhealthy: 21 of 26."
    );
    assert_eq!(
        sick.symptoms,
        "20 of 27 staged boats were unhealthy, against 3 of 850 on older versions. Their median score went \
         from 0.900 to 0.713. 2 could not load it. 1 kept restarting. 4 stopped answering."
    );
    assert_eq!(doubt.verdict, "ALERT: the staged boats score less than the others; you must decide");
}

#[test]
fn a_field_that_a_later_release_added_is_ignored() {
    let action = json!({ "rolled_back": { "by": "shore", "track": "config" } });
    let entry =
        read(json!({ "format": 2, "serial": 9, "unix_s": 5, "version": 2, "action": action, "x": 1 }));
    assert!(matches!(entry.action, AuditAction::RolledBack { .. }), "{entry:?}");
}

#[test]
fn a_kind_or_a_format_of_a_later_release_is_shown_whole_and_in_its_place() {
    for (format, action) in [(2, "held_for_weather"), (3, "held_for_weather"), (4, "paused")] {
        let stored = json!({ "format": format, "serial": 9, "unix_s": 5, "version": 2, "action": action });
        let (text, entry) = (stored.to_string(), read(stored));
        assert_eq!((entry.serial, entry.unix_s, entry.version.0), (9, 5, 2));
        assert!(matches!(entry.action, AuditAction::Unreadable { note, .. } if note == text));
    }
}

#[test]
fn the_third_format_names_a_track() {
    let entry = read(
        json!({ "format": 3, "serial": 9, "unix_s": 5, "version": 2, "action": "paused", "track": "sorter" }),
    );
    assert_eq!((&entry.action, entry.track.as_str()), (&AuditAction::Paused, "sorter"));
}

#[test]
fn bytes_in_no_format_are_shown_in_hexadecimal() {
    let entry = Entry::from_note(&Bytes::from_static(b"\xff\x00\xfe"));
    assert!(matches!(entry.action, AuditAction::Unreadable { note, .. } if note == "ff00fe"));
}

#[test]
fn a_note_that_was_disguised_for_an_earlier_shore_has_its_true_kind_and_number() {
    let entry = read(json!({
        "format": 3, "serial": 11, "unix_s": 5, "track": "default", "version": 1,
        "action": { "declared": { "what": "tokens confirmed", "by": "shore" } }, "who": null, "scores": [],
        "basis": { "sharing": { "placed": { "id": u64::MAX, "place": 11, "is_outdated": false } } },
        "true_action": { "tokens_confirmed": { "hashes": [] } }, "shown_serial": 2,
    }));
    assert_eq!((entry.serial, entry.action), (2, AuditAction::TokensConfirmed { hashes: Vec::new() }));
}
