//! Small fleets for the tests.

use driftnet_lab::scenario::{Chart, Place, Point, Scenario};

/// Shore at the origin and `boat1`, `boat2`… at these points. Those east of x = 1.5 are the group `east`.
pub fn chart(boats: &[Point]) -> Chart {
    let shore = Place { name: "shore".into(), x: 0.0, y: 0.0, group: "shore".into() };
    let boats = boats.iter().zip(1..).map(|(&[x, y], number)| Place {
        name: format!("boat{number}"),
        x,
        y,
        group: if x > 1.5 { "east" } else { "west" }.into(),
    });
    Chart::new([shore].into_iter().chain(boats).collect()).unwrap()
}

/// `rest` carries on from inside `[fleet]`.
pub fn scenario(boats: &[Point], rest: &str) -> Scenario {
    let text = format!("warm_up = '20s'\nlimit = '20m'\n[fleet]\npositions = ''\nmodel = '3MB'\n{rest}");
    Scenario::parse(&text, chart(boats)).unwrap()
}
