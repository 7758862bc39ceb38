//! Shore's dashboard in a real browser, which is driven over its debugging pipe.

use std::{
    cell::RefCell,
    env,
    io::{self, BufRead, BufReader, Write},
    path::PathBuf,
    process::{ChildStdin, ChildStdout, Command, Stdio},
};

use driftnet_shore::FleetView;
use serde_json::{Value, json};

use crate::{api::HOST_NAME, harbour::Harbour};

/// Chromium takes its orders on descriptor 3, and answers on 4.
const START: &str = r#"exec chromium --headless --no-sandbox --no-proxy-server --no-first-run --disable-gpu \
    --disable-background-networking --disable-component-update --disable-sync --disable-quic \
    --remote-debugging-pipe --user-data-dir="$0" --host-resolver-rules="$1" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#;

pub struct Browser<'a> {
    harbour: &'a Harbour,
    pipe: RefCell<(ChildStdin, BufReader<ChildStdout>)>,
    tab: Option<Value>,
}

/// A home folder into which shore's certificate authority has been imported, as an operator would do it.
fn home_that_trusts_shore(harbour: &Harbour) -> PathBuf {
    let import = "mkdir -p home/.pki/nssdb && certutil -d sql:home/.pki/nssdb -N --empty-password && \
                  certutil -d sql:home/.pki/nssdb -A -n shore -t C -i shore/data/api-ca.pem";
    let imported = Command::new("sh").args(["-c", import]).current_dir(harbour.path("")).status().unwrap();
    assert!(imported.success(), "this test needs Debian's libnss3-tools");
    harbour.path("home")
}

impl<'a> Browser<'a> {
    /// Opens the address that `driftnet dashboard` prints.
    pub fn open(harbour: &'a Harbour) -> Option<Self> {
        Self::open_on(harbour, "shore", "Live")
    }

    /// Opens one shore's dashboard, and waits until it says this of its link.
    pub fn open_on(harbour: &'a Harbour, shore: &str, link: &str) -> Option<Self> {
        let page =
            Self::open_at(harbour, harbour.ok(&format!("dashboard --config {shore}/driftnet.toml")).trim())?;
        page.wait_for("#link", link);
        page.run("document.querySelector('#operator').value = 'tester'");
        Some(page)
    }

    /// `None` if there is no Chromium, which CI must have.
    #[expect(clippy::zombie_processes, reason = "it ends with the harbour")]
    pub fn open_at(harbour: &'a Harbour, url: &str) -> Option<Self> {
        if Command::new("chromium").arg("--version").output().is_err() {
            assert!(env::var_os("CI").is_none(), "the dashboard's page needs chromium");
            // Not `eprintln!`, which the test runner hides when a test passes.
            io::stderr().write_all(b"skipped: the dashboard's page needs chromium\n").unwrap();
            return None;
        }
        let mut chromium = Command::new("sh");
        if url.starts_with("https") {
            chromium.env("HOME", home_that_trusts_shore(harbour));
        }
        chromium
            .args(["-c", START])
            .arg(harbour.path("browser"))
            .arg(format!("MAP {HOST_NAME} {}", harbour.api_address("shore")))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut chromium = harbour.group.spawn(&mut chromium).unwrap();
        let pipe = (chromium.stdin.take().unwrap(), BufReader::new(chromium.stdout.take().unwrap()));
        let mut browser = Self { harbour, pipe: pipe.into(), tab: None };
        let page = browser.call("Target.createTarget", json!({ "url": url }));
        let tab =
            browser.call("Target.attachToTarget", json!({ "targetId": page["targetId"], "flatten": true }));
        browser.tab = Some(tab["sessionId"].clone());
        let laptop = json!({ "width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": false });
        browser.call("Emulation.setDeviceMetricsOverride", laptop);
        Some(browser)
    }

    pub fn run(&self, script: &str) -> Value {
        let answer = self.call("Runtime.evaluate", json!({ "expression": script, "returnByValue": true }));
        assert!(answer["exceptionDetails"].is_null(), "{script}: {answer}");
        answer["result"]["value"].clone()
    }

    /// Empty if it is not on show.
    pub fn text(&self, selector: &str) -> String {
        let shown =
            format!("[...document.querySelectorAll({selector:?})].filter((it) => it.checkVisibility())");
        self.run(&format!("{shown}.map((it) => it.innerText).join()")).as_str().unwrap_or_default().into()
    }

    pub fn wait_for(&self, selector: &str, text: &str) {
        self.harbour.wait_until(&format!("{selector} says {text}"), || self.text(selector).contains(text));
    }

    /// Waits for a button of that name among those.
    pub fn press(&self, buttons: &str, name: &str) {
        let button =
            format!("[...document.querySelectorAll({buttons:?})].find((it) => it.innerText === {name:?})");
        let press = format!("((it) => (it?.click(), Boolean(it)))({button})");
        self.harbour.wait_until(&format!("there is a button {name}"), || self.run(&press) == true);
    }

    /// Rests the mouse on the middle of the first of these, and returns where that is.
    pub fn point_at(&self, selector: &str) -> [f64; 2] {
        let middle = "((it) => [it.x + it.width / 2, it.y + it.height / 2])";
        let place =
            self.run(&format!("{middle}(document.querySelector({selector:?}).getBoundingClientRect())"));
        let [x, y] = serde_json::from_value(place).unwrap();
        self.call("Input.dispatchMouseEvent", json!({ "type": "mouseMoved", "x": x, "y": y }));
        [x, y]
    }

    /// Unlike `press`, this hits whatever is there.
    pub fn click_at(&self, [x, y]: [f64; 2]) {
        for kind in ["mousePressed", "mouseReleased"] {
            let click = json!({ "type": kind, "x": x, "y": y, "button": "left", "clickCount": 1 });
            self.call("Input.dispatchMouseEvent", click);
        }
    }

    /// Clicks a link, and waits for the page that it leads to.
    pub fn follow(&self, link: &str) {
        self.run(&format!("window.isLeft = true; document.querySelector({link:?}).click()"));
        self.harbour.wait_until("the next page has come", || self.run("!window.isLeft") == true);
    }

    /// Types into the field, in place of what it held.
    pub fn type_into(&self, selector: &str, text: &str) {
        self.run(&format!("{{ const it = document.querySelector({selector:?}); it.focus(); it.select(); }}"));
        self.call("Input.insertText", json!({ "text": text }));
    }

    pub fn press_enter(&self) {
        for kind in ["keyDown", "keyUp"] {
            let key = json!({ "type": kind, "key": "Enter", "windowsVirtualKeyCode": 13, "text": "\r" });
            self.call("Input.dispatchKeyEvent", key);
        }
    }

    /// From now on the page is sent what shore would send for its present state with this change. It serves for states
    /// that take a real fleet a quarter of an hour, and that the verdict's own tests reach.
    pub fn pretend(&self, change: impl FnOnce(&mut FleetView)) {
        let status = self.harbour.status("shore");
        let mut fleet = serde_json::from_value(status["fleet"].clone()).unwrap();
        change(&mut fleet);
        let picture = driftnet::picture(&serde_json::from_value(status).unwrap(), &fleet);
        let headers = "{ headers: { 'Driftnet-May-Order': 'true' } }";
        self.run(&format!(
            "window.ask ??= fetch; window.looks = 0; \
             window.fetch = async (to, how) => to === 'v1/order' ? ask(to, how) : (looks++, Response.json({picture}, {headers}))"
        ));
        self.harbour.wait_until("the page has drawn it", || self.run("looks > 1") == true);
    }

    fn call(&self, method: &str, params: Value) -> Value {
        let (orders, answers) = &mut *self.pipe.borrow_mut();
        let mut order = json!({ "id": 1, "method": method, "params": params });
        self.tab.iter().for_each(|tab| order["sessionId"] = tab.clone());
        write!(orders, "{order}\0").unwrap();
        let mut messages =
            answers.split(0).map(|bytes| serde_json::from_slice::<Value>(&bytes.unwrap()).unwrap());
        messages.find(|message| message["id"] == 1).expect("the browser has ended")["result"].take()
    }
}
