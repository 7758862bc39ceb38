use super::*;

fn metrics(printed: &str) -> Vec<(String, f64)> {
    HealthOutput::parse(printed).metrics().clone().into_iter().collect()
}

#[test]
fn only_a_copied_score_is_marked() {
    for printed in ["miss_rate = 0.2", "score = 0.2", "score=0.2 miss_rate=0.2", "miss_rate=0.2 0.2", "0.2"] {
        let is_marked =
            HealthOutput::parse(printed).sample().iter().any(|it| it.0 == Metric::SCORE_IS_A_COPY);
        assert_eq!(is_marked, printed == "miss_rate = 0.2", "{printed:?}");
    }
}

#[test]
fn a_score_is_read_however_it_is_spelled() {
    for printed in [
        "0.93",
        "0,93\n",
        "0,930",
        ".93",
        "9.3e-1",
        "93%",
        "93,0 %",
        "\u{feff}0.93\r\n",
        "loading {model}\nwarm\n\n0.93\n\n",
        "12%\r100%\rscore: 0.93",
        "score=0,93",
        "score = 93%",
        r#"{"score": 0.93, "model": "v2", "parts": {"score": 0.1}}"#,
        r#"{"note": "(score: 0.1)", "buoy:score": "none", "score": 0.93}"#,
        "INFO ready\r\n{\r\n  \"score\": \"0,93\"\r\n}\r\n",
    ] {
        assert_eq!(metrics(printed), [("score".to_owned(), 0.93)], "{printed:?}");
        assert_eq!(HealthOutput::parse(printed).complaint([]), None, "{printed:?}");
    }
}

#[test]
fn named_metrics_are_read_in_every_form() {
    for printed in [
        "score=0.93 latency_ms=1250.5",
        "score=0,93,latency_ms=1250,5",
        "score=0.93, latency_ms=1250.5;",
        "an old line with fps=3 in it\nscore=0.93\r\nlatency_ms=1250.5\r\n",
        "latency_ms = 1250.5\nscore = 0.93",
        "score = 0.93\nlatency_ms = 1250.5",
        "latency_ms=1250.5\n0.93",
        r#"done {"latency_ms": 1250.5, "score": 0.93}"#,
    ] {
        let expected = [("latency_ms".to_owned(), 1250.5), ("score".to_owned(), 0.93)];
        assert_eq!(metrics(printed), expected, "{printed:?}");
    }
    assert_eq!(metrics("accuracy = 0.5"), [("accuracy".to_owned(), 0.5), ("score".to_owned(), 0.5)]);
    assert_eq!(HealthOutput::parse("fps=30").complaint([]), None);
}

#[test]
fn the_last_number_of_a_message_is_no_score() {
    for printed in [
        "inference failed with exit code 1",
        "0.93\nerror 1",
        "errors: 0",
        "ERROR: inference failed, GPU memory used: 100%",
        "RuntimeError: 1.0",
        "errors = 0",
        "timed out after 0.5",
        "failed on gpu=0 with 1",
        "latency_ms = 41 errors = 0",
        "latency_ms = 41 loss = 0.2",
    ] {
        assert!(!HealthOutput::parse(printed).metrics().contains_key("score"), "{printed:?}");
    }
    for printed in [
        "1",
        "exit code 2\n1",
        "INFO the Score: 1",
        "recall 1.0",
        "recall: 1",
        "mean recall: 1",
        "mean recall: 100%",
        "fps=3 1",
    ] {
        assert_eq!(HealthOutput::parse(printed).metrics().get("score"), Some(&1.0), "{printed:?}");
    }
}

#[test]
fn what_is_unclear_is_quoted() {
    for (printed, wanted, complaint) in [
        ("", "score", "it printed nothing"),
        ("NaN\n", "score", r#"no score in "NaN""#),
        ("0.93\nbye", "score", r#"no score in "bye""#),
        ("93", "score", r#"score is not from 0 to 1: "93""#),
        ("score=inf", "score", r#"score is not a clear number: "inf""#),
        (r#"{"score": null}"#, "score", r#"score is not a clear number: "null""#),
        (r#"{"score": NaN}"#, "score", r#"score is not a clear number: "NaN""#),
        ("0.93", "fps", r#"no fps in "0.93""#),
        ("latency=1,234", "latency", r#"latency is not a clear number: "1,234""#),
        ("latency=41ms", "latency", r#"latency is not a clear number: "41ms""#),
        (&"é".repeat(99), "score", &format!("no score in \"...{}\"", "é".repeat(QUOTED))),
    ] {
        let output = HealthOutput::parse(printed);
        assert_eq!(output.complaint([wanted]).as_deref(), Some(complaint));
        assert!(!output.metrics().contains_key(wanted), "{printed:?}");
        assert!(wanted != "score" || output.complaint([]).is_some(), "{printed:?}");
    }
}

fn score(printed: &str) -> Option<f64> {
    HealthOutput::parse(printed).metrics().get(SCORE).copied()
}

#[test]
fn a_value_named_score_wins_over_later_numbers() {
    let scores = [
        "score: 0.20",
        "Score: 20%",
        "SCORE = 0,2",
        "score=0.2",
        "score:0.2",
        "score 0.2",
        "[INFO] score: 20 %",
    ];
    let others =
        ["gpu: 97%", "GPU load: 0.97", "gpu = 97%", "cameras: 1", "latency: 41", "gpu: 97%, memory: 50%"];
    for (named, other) in scores.iter().flat_map(|named| others.map(|other| (named, other))) {
        for between in [", ", " ", "; ", " | ", "\t", "\n", "\r\n", "\nfps: 30\n"] {
            let printed = format!("loading 100%\n{named}{between}{other}\n");
            assert_eq!(score(&printed), Some(0.2), "{printed:?}");
        }
    }
    for printed in [
        "\x1b[1;31mscore: \x1b[0m0.20, gpu: \x1b[32m97%\x1b(B\x1b[m\r\n",
        "\x1b[32m0.2",
        "{\"score\": 0.2}\ngpu: 97%",
        "{\n  \"score\": 0.2,\n  \"fps\": 30\n}\ngpu: 97%",
        "2027-01-10 12:00:00,123 INFO score: 0.2, gpu: 97%",
        "status: ok, gpu: 97%, score: 0.2, latency: 41 ms, errors: 0",
        "score: 0.2\ngpu 97%",
        "score: 0.2\ngpu=0.97",
        "gpu: 97% score: 0.2",
        "score: 0.2, error_rate: 0.07",
        "score: 0.2\nfailure rate: 7%\nmean error: 2.5",
    ] {
        assert_eq!(score(printed), Some(0.2), "{printed:?}");
    }
}

#[test]
fn output_that_could_mean_two_scores_is_refused() {
    for printed in [
        "recall: 0.20, gpu: 97%",
        "recall: 0\ngpu: 97%",
        "recall: nan\ngpu: 97%",
        "recall=0.2 gpu: 97%",
        "f1:0.2 gpu: 97%",
        "mean_score: 0.20\r\ngpu 97%",
        "The score is 0.20. GPU: 97%",
        "0.20\ngpu: 97%",
        "0.20\ngpu = 97%",
        "0.20 0.97",
        "score=0.2 0.97",
        "score=0.2 score=0.97",
        "score: 0.20\n97%",
        "score=0.1\nlatency_ms=1250.5\n0.93",
        "score: 0.20, gpu score: 0.97",
        "score=0.20\nconfidence score=0.97",
        "score: 0.20\nF1 score: 0.97",
        "score: 0.20\ncamera 2 score: 0.97",
        "top-1 score: 0.20\ntop-5 score: 0.97",
        "front score: 0.20\nrear score: 0.97",
        "score: 0.20\nclasses:\n  buoy:\n    score: 0.97",
        "score: 0.20\nclasses:\n  buoy:\n    score: 0.97\nstatus: ok",
        "mean score: 0.20\nclasses:\n  buoy:\n    score: 0.97",
        "model:\n  score: 0.20\n\nbuoy:\n  score: 0.97",
        "{\n  \"score\": 0.2,\n  \"buoy\": {\n    \"score\": 0.97\n  }\n}\nelapsed: 0.4",
        "Overall:\nscore: 0.20\nBuoys:\nscore: 0.97",
        "score=0.20\n\n[buoys]\nfps=3\nscore=0.97",
        "# Model\nscore: 0.20\n# Buoys\nscore: 0.97",
        "{\"score\": 0.2}\n{\"class\": \"buoy\", \"score\": 0.97}",
        "{\"score\": 0.2, \"status\": \"ok\"}\n{\"class\": \"buoy\", \"score\": 0.97}",
        "{\"class\": \"all\", \"score\": 0.2}\n{\"class\": \"buoy\", \"score\": 0.97}",
        "{\n \"score\": 0.2\n}\n{\n \"class_id\": 3,\n \"score\": 0.97\n}",
        "{\"score\": 0.2}\n{\"label\": 1, \"score\": 0.97}\n{\"label\": 2, \"score\": 0.97}",
        "score=0.2\n{\"class\": \"buoy\", \"score\": 0.97}",
        "{\"score\": 0.2}\nclass=buoy score=0.97",
        "score=0.2\nscore=0.97 class=3",
        "camera=1 score=0.2\ncamera=2 score=0.97",
        "score=0.20\nclass=buoy score=0.97",
        "score=0.20\nscore=0.97 class=buoy",
        "overall score=0.20\nclass=buoy score=0.97",
        "camera=front score=0.20\ncamera=rear score=0.97",
        "score=0.20\ncamera 2 score=0.97",
        "INFO score: 0.20\nINFO camera 2 score: 0.97",
        "best score: 0.97\nrecall: 0.20",
        "score: 0.97\nreloading the model\nrecall: 0.20",
    ] {
        let complaint = HealthOutput::parse(printed).complaint([]).unwrap_or_default();
        assert!(score(printed).is_none() && complaint.contains("could be"), "{printed:?}: {complaint}");
    }
    let complaint = HealthOutput::parse("recall: 0.20, gpu: 97%").complaint([SCORE]);
    assert_eq!(complaint.unwrap(), r#"the score could be "0.20" or "97%""#);
}

#[test]
fn no_other_number_stands_in_for_a_score_that_is_unreadable_or_in_doubt() {
    for printed in [
        "score: nan, gpu: 97%",
        "score: , gpu: 97%",
        "score:\ngpu: 97%",
        "score: 20/100\ngpu: 97%",
        "score: 20, gpu: 97%",
        "score: 0.95\nRuntimeError: out of memory",
        "score: 0.95, error: no camera",
        "score: 0.95\nexit code: 1",
        "score 1 of 5",
        "failed to get score 1, retries: 3",
    ] {
        assert!(score(printed).is_none(), "{printed:?}");
        assert!(HealthOutput::parse(printed).complaint([]).is_some(), "{printed:?}");
    }
}

#[test]
fn a_log_may_speak_of_other_scores() {
    for printed in [
        "the previous score was 0.5\n0.93",
        "epoch 3 score: 0.5\n0.93",
        "score: 0.5\nwarming up\n0.93",
        "score:\n0.93",
        "0.5\n0.93",
        "score=0.5\nscore=0.93",
        "frame 1 score: 0.5\nframe 2 score: 0.93",
        "  score=0.5\n  score=0.93",
        "run 1:\n  score: 0.5\nrun 2:\n  score: 0.93",
        "12:00:01 DEBUG mode=live score=0.5\n12:00:02 INFO mode=live score=0.93 latency_ms=41",
        "class=buoy score=0.5\nscore=0.93",
        "classes:\n  buoy:\n    score: 0.5\nscore: 0.93",
        "warm-up score: 0.5\nscore: 0.93",
        "score: 0.5\n{\"score\": 0.93}",
        "results:\nscore=0.5\nscore=0.93",
        "{\"camera\": 1, \"score\": 0.5}\n{\"camera\": 1, \"score\": 0.93}",
        "12:00:00.250 loaded 1 model\nfps: 30\nerrors: 0\nrecall: 0.5\nrecall: 0.93",
    ] {
        assert_eq!(score(printed), Some(0.93), "{printed:?}");
    }
    assert_eq!(metrics("INFO old score: 0.5\nrecall=0.9"), [("recall".to_owned(), 0.9)]);
}

#[test]
fn a_json_object_is_read_or_its_true_defect_is_named() {
    assert_eq!(score(r#"{"loss": NaN, "note": "NaN \"", "score": 0.93, "low": -Infinity}"#), Some(0.93));
    let end_of_a_long_one = format!("{}\"score\": 0.93}}", " ".repeat(crate::supervisor::MOST_PRINTED));
    for (printed, complaint) in [
        ("{'score': 0.93}", "invalid JSON: key must be a string at line 1 column 2"),
        ("ready\n{\"score\": 0.93,}\n", "invalid JSON: trailing comma at line 1 column 16"),
        ("{\"score\": 0.93, \"fps\": [3", "its JSON is cut short"),
        (&end_of_a_long_one, "its JSON is over 256 KiB"),
    ] {
        assert_eq!(HealthOutput::parse(printed).complaint([]).unwrap(), complaint);
    }
}

#[test]
fn differing_scores_of_differing_subjects_are_refused() {
    let forms = [
        "WHO score=VALUE",
        "WHO score: VALUE",
        "WHO: score=VALUE latency_ms=41",
        "12:00:01 INFO [WHO] score=VALUE",
        "lens WHO score: VALUE",
        "lens WHO recall: VALUE",
        "lens=WHO score=VALUE",
        "score=VALUE camera=WHO",
        "camera=WHO\nscore=VALUE",
        "camera: WHO\nscore: VALUE",
        "Camera WHO\nscore=VALUE",
        "lens WHO:\nVALUE",
        "lens WHO:\n  results:\n    score: VALUE",
        "- name: WHO\n  score: VALUE",
        r#"WHO {"score": VALUE}"#,
        r#"{"lens": "WHO", "score": VALUE}"#,
        r#"{"score": VALUE, "source": {"id": "WHO"}}"#,
        "{\n  \"lens\": \"WHO\",\n  \"score\": VALUE\n}",
    ];
    for (form, (one, other)) in
        forms.iter().flat_map(|it| [("front", "rear"), ("1", "2")].map(|who| (it, who)))
    {
        let line = |who, value| form.replace("WHO", who).replace("VALUE", value) + "\n";
        let printed = line(one, "0.2") + &line(other, "0.97").repeat(40);
        let complaint = HealthOutput::parse(&printed).complaint([]).unwrap_or_default();
        assert_eq!(
            (score(&printed), &*complaint),
            (None, r#"the score could be "0.2" or "0.97""#),
            "{form:?} {one}"
        );
        let printed = line(other, "0.2") + &line(other, "0.97");
        assert_eq!(score(&printed), Some(0.97), "{printed:?}");
    }
    // Nothing in these tells a stage of the run from a part of the model.
    for printed in [
        "INFO warm-up score=0.5\nINFO final score=0.93",
        "{\"score\": 0.5}\n{\"status\": \"ok\", \"classes\": 9, \"score\": 0.93}",
        "{\"score\": 0.5}\n{\"model\": \"v2\", \"score\": 0.93}",
        "{\"state\": \"cold\", \"score\": 0.5}\n{\"state\": \"warm\", \"score\": 0.93}",
    ] {
        assert_eq!(score(printed), None, "{printed:?}");
    }
    assert_eq!(score("front score=0.2\nrear score=0.97\nfront score=0.97"), Some(0.97));
}

#[test]
fn a_name_that_a_number_follows_still_names_a_subject() {
    for form in [
        "WHO_fps=30 score=VALUE",
        "WHO=0.5 score=VALUE",
        "WHO: 85% lit, score: VALUE",
        "WHO 0.5:\nscore: VALUE",
        "== WHO: 120 frames ==\nscore=VALUE",
        "[WHO] 12.5 fps\n  score: VALUE",
        r#"{"WHO": 0.5, "score": VALUE}"#,
        "WHO: 29.9 fps, score: VALUE",
        "WHO: 120 frames\n  score: VALUE",
        "WHO: 120\n  score: VALUE",
    ] {
        let line = |who, value| form.replace("WHO", who).replace("VALUE", value) + "\n";
        assert_eq!(score(&(line("front", "0.2") + &line("rear", "0.97"))), None, "{form:?}");
        assert_eq!(score(&(line("rear", "0.2") + &line("rear", "0.97"))), Some(0.97), "{form:?}");
    }
}

#[test]
fn a_plain_score_is_read_after_a_log_that_ends_in_a_setting() {
    for setting in [
        "device=cuda",
        "Device: cuda",
        "12:00:01 device cpu",
        "using device",
        "model_name=yolo\nrun_id=7",
        "stream=main",
        "camera=/dev/video0",
        "opening camera\ncamera ready",
        "sensor: ok",
    ] {
        for log in ["warm-up score=0\n", "score=0\n", &format!("{setting}\nscore=0\n")] {
            for form in ["score=0.93", "score: 0.93", r#"{"score": 0.93}"#] {
                let printed = format!("{log}{setting}\n{form}");
                assert_eq!(score(&printed), Some(0.93), "{printed:?}");
            }
        }
        assert_eq!(score(&format!("warm-up score=0\n{setting}\n0.93")), Some(0.93), "{setting:?}");
    }
}

#[test]
fn a_setting_that_varies_heads_the_sections_of_parts() {
    for printed in [
        "device=cuda\nscore=0.2\ndevice=npu\nscore=0.97",
        "score=0.2\nname: buoy\nscore=0.97\nname: net\nscore=0.97",
        "camera=/dev/video0\nscore=0.2\ncamera=/dev/video1\nscore=0.97",
        "camera=working\nscore=0.2\ncamera=landing\nscore=0.97",
        "score=0.2\ncamera=rear\nscore=0.97",
        "class: buoy\nscore: 0.2\nclass: seaweed\nscore: 0.97",
        "camera: forward-facing\nscore: 0.2\ncamera: rear-facing\nscore: 0.97",
        "docking camera\nscore=0.2\nlanding camera\nscore=0.97",
        "score: 0.2\nclass: seaweed\nscore: 0.97",
    ] {
        assert_eq!(score(printed), None, "{printed:?}");
    }
}

#[test]
fn a_numbered_part_of_an_unknown_kind_is_known_after_its_score() {
    let forms = [
        "score=VALUE KIND=WHO",
        "12:00:01 INFO score=VALUE latency_ms=41 KIND=WHO",
        "score: VALUE, KIND: WHO",
        r#"{"score": VALUE, "KIND": WHO}"#,
        "KIND=WHO\nscore=VALUE",
    ];
    for (form, kind) in forms.iter().flat_map(|it| ["lens", "Mast", "gpu", "feed"].map(|kind| (it, kind))) {
        let line = |who, value| form.replace("KIND", kind).replace("WHO", who).replace("VALUE", value) + "\n";
        for (one, other) in [("1", "2"), ("0", "1"), ("2", "1")] {
            let printed = line(one, "0.2") + &line(other, "0.97");
            assert_eq!(score(&printed), None, "{printed:?}");
            assert_eq!(score(&(printed + &line(one, "0.97"))), Some(0.97), "{form:?} {kind}");
        }
    }
    let output = HealthOutput::parse("recall=0.2 lens=1\nrecall=0.97 lens=2");
    assert!(!output.metrics().contains_key("recall"));
}

#[test]
fn a_count_or_a_measurement_numbers_no_parts() {
    let counts = ["found", "errors", "buoys", "dropped", "attempt", "n", "frame", "whale_count"];
    let pairs = counts.into_iter().flat_map(|name| [(name, 0, 1), (name, 1, 2)]);
    for (name, one, other) in pairs.chain([("temp", 60, 61), ("gpu", 0, 97), ("backlog", 3, 4)]) {
        let printed = format!("score=0 {name}={one}\nscore=0.93 {name}={other}");
        assert_eq!(score(&printed), Some(0.93), "{printed:?}");
    }
    assert_eq!(score("worker=1 is up\nworker=2 is up\nscore=0\nscore=0.93 worker=2"), Some(0.93));
}

/// What is left of bug 32.1. These lines have the form of a log's `backlog=3` and `backlog=7`, which must be read.
#[test]
#[should_panic(expected = "one lens hides the other")]
fn parts_of_an_unknown_kind_are_known_if_their_numbers_have_gaps() {
    assert_eq!(score("score=0.2 lens=3\nscore=0.97 lens=7"), None, "one lens hides the other");
}

/// Bug 40.39. These lines have the form of `gpu=0` and `gpu=1`, which must be refused.
#[test]
#[should_panic(expected = "taken for a part")]
fn a_metric_that_goes_from_zero_to_one_numbers_no_parts() {
    assert_eq!(score("frame 1 score=0 recall=0\nframe 2 score=0.9 recall=1"), Some(0.9), "taken for a part");
}

#[test]
fn one_subjects_metric_does_not_hide_anothers() {
    let output = HealthOutput::parse("front score=0.9 recall=0.2\nrear score=0.9 recall=0.97");
    assert_eq!(output.sample(), [(SCORE, 0.9)]);
    assert_eq!(output.complaint(["recall"]).unwrap(), r#"the recall could be "0.2" or "0.97""#);
}

#[test]
fn the_manuals_forms_are_read_after_any_log() {
    let logs = [
        "warm-up score=0\n".to_owned(),
        "Loading:\nfront score=0.2 latency_ms=900\nrear score=0.5\nready\n".to_owned(),
        "score=0 latency_ms=900 found=3\ndone\n".to_owned(),
        "{\"level\": \"info\", \"msg\": \"warming up\", \"score\": 0}\n".to_owned(),
        "a line of the log\n".repeat(MOST_PRINTED / 8),
    ];
    for log in &logs {
        for form in
            ["0.93", "93%", "score=0.93 latency_ms=41 found=4", r#"{"score": 0.93, "latency_ms": 41}"#]
        {
            let output = HealthOutput::parse(&format!("{log}{form}\n"));
            assert_eq!(output.metrics().get(SCORE), Some(&0.93), "{log:.80} {form}");
            assert_eq!(output.metrics().contains_key("latency_ms"), form.contains("latency_ms"), "{log:.80}");
        }
    }
}

#[test]
fn a_parts_score_is_refused_if_the_start_of_the_output_is_lost() {
    for line in ["class=buoy score=1\n", "{\"class\": 7, \"score\": 1}\n", "buoy: 1.0\n"] {
        let output = HealthOutput::parse(&line.repeat(MOST_PRINTED / line.len() + 1));
        assert_eq!(
            output.complaint([]).unwrap(),
            "over 256 KiB is too long to search for the score",
            "{line}"
        );
    }
}

#[test]
fn the_time_of_a_parse_grows_only_in_step_with_the_output() {
    let spent = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        std::time::Duration::try_from(time).unwrap()
    };
    for (heading, line) in [
        ("0.51, ", "score=0.#\n"),
        ("column ", "  score=0.#\n"),
        (".", "  score: 0.#\n"),
        ("", "a score=0.# "),
        ("", "m#=1 "),
        ("", "score=0.5 lens=#\n"),
        ("", "part# recall: 0.#\n"),
        ("", "{\"a\": "),
        ("", "{\"class\": #, \"score\": 0.#}\n"),
        ("", "\"\\"),
    ] {
        let time_for = |size: usize| {
            let mut printed = heading.repeat(size / 2 / heading.len().max(1)) + "\n";
            for at in 0..size / 2 / line.len() {
                printed += &line.replace('#', &at.to_string());
            }
            let began = spent();
            HealthOutput::parse(&printed);
            spent() - began
        };
        let (short, long) = (time_for(MOST_PRINTED / 16), time_for(MOST_PRINTED));
        // Work that grew with the square of the length would take 256 times as long.
        assert!(long < short * 80, "{heading:?} {line:?}: {short:?} and {long:?}");
    }
}
