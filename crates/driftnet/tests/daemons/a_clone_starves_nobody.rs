use rustix::process::Signal;

use crate::harbour::Harbour;

fn with_a_clone() -> Harbour {
    let mut harbour = Harbour::new(&["auk", "clone"]);
    std::fs::remove_dir_all(harbour.path("clone")).unwrap();
    harbour.copy("auk", "clone");
    let [shore, auk, clone] = ["shore", "auk", "clone"].map(|name| harbour.address(name).to_string());
    for (station, own, others) in [("shore", &shore, vec![&auk, &clone]), ("clone", &clone, vec![&shore])] {
        harbour.configure_radio(station, &format!("kind = 'links'\nbind = '{own}'\nneighbours = {others:?}"));
    }
    harbour.configure_radio("auk", &format!("kind = 'links'\nbind = '{auk}'\nneighbours = [{shore:?}]"));
    harbour.start_unsettled();
    harbour
}

#[test]
fn shore_names_them_though_both_have_just_started() {
    let harbour = with_a_clone();
    let alerts = || harbour.status("shore")["fleet"]["alerts"].to_string();
    harbour.wait_until("shore alerts", || alerts().contains("cloned"));
}

#[test]
fn one_confirms_no_hold_for_both_until_the_operator_says_that_the_other_has_gone() {
    let mut harbour = with_a_clone();
    harbour.wait_until("shore alerts", || harbour.at_shore("status --audit").contains("resolve-clone"));
    ["clone", "shore"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.start("shore");
    harbour.at_shore("hold 1h auk --timeout 0s");
    harbour.wait_until("auk has answered", || {
        harbour.status("shore")["fleet"]["boats"][0]["report"]["health"]["shore_hold"].is_u64()
    });
    assert!(harbour.at_shore("status").contains("not confirmed: auk"));
    assert!(harbour.at_shore("hold 1h auk --timeout 30s").contains("until these confirm it: auk"));
    harbour.at_shore("resolve-clone auk");
    harbour.at_shore("hold 1h auk --wait --timeout 2m");
    assert!(!harbour.at_shore("status").contains("ALERT"));
}

#[test]
fn two_boats_of_one_name_both_get_a_release_from_the_neighbour_that_they_share() {
    let harbour = with_a_clone();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.wait_running("clone", 2);
}
