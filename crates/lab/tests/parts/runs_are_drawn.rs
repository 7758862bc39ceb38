use driftnet_lab::{history, plot::Plot, scenario::Chart};

#[test]
fn a_plot_has_each_boats_first_arrival_and_shows_who_missed_it() {
    let chart = Chart::read("name,x,y,group\nshore,0,0,a\nauk,1,0,a\nbrant,2,0,a".as_bytes()).unwrap();
    let history = history::read(
        r#"{"t":5,"boat":"shore","event":"publish","version":2,"delta":"2MB","base":1,"starts":true,"hash":""}
           {"t":6,"boat":"shore","event":"delivered","version":2}
           {"t":45,"boat":"auk","event":"delivered","version":2}
           {"t":99,"boat":"auk","event":"delivered","version":2}"#,
    );
    let svg = Plot { chart: &chart, history: &history.unwrap() }.to_string();
    assert!(svg.contains("2MB to 1 of 2 boats in 40 s") && svg.contains("never held it"), "{svg}");
    assert!(!svg.contains("NaN"));
}
