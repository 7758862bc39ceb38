//! Shore's API as its users reach it: by `--shore`, by curl, and through a network that can lose answers.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::{Command, Output},
    thread,
};

use serde_json::Value;

use crate::harbour::{DRIFTNET, Harbour};

pub const HOST_NAME: &str = "shore.example.test";

/// Someone with a token, and with nothing of shore's but its address.
pub struct Holder {
    pub token: String,
    pub urls: String,
    folder: std::path::PathBuf,
}

impl Harbour {
    pub fn api_address(&self, shore: &str) -> String {
        let radio = self.address(shore);
        format!("{}:{}", radio.ip(), radio.port() + 200)
    }

    pub fn api_url(&self, shore: &str) -> String {
        format!("https://{}", self.api_address(shore))
    }

    /// Adds `[api]` to the shore's config, with `more` keys.
    pub fn open_api(&self, shore: &str, more: &str) {
        let (file, address) = (format!("{shore}/driftnet.toml"), self.api_address(shore));
        let config =
            format!("{}[api]\nlisten = '{address}'\nnames = ['{HOST_NAME}']\n{more}\n", self.read(&file));
        std::fs::write(self.path(file), config).unwrap();
    }

    pub fn with_api(boats: &[&str]) -> Self {
        let mut harbour = Self::new(boats);
        harbour.open_api("shore", "");
        harbour.start_all();
        harbour
    }

    pub fn holder(&self, name: &str, role: &str) -> Holder {
        self.holder_of(self.at_shore(&format!("token create {name} --role {role}")).trim())
    }

    pub fn holder_of(&self, token: &str) -> Holder {
        Holder { token: token.into(), urls: self.api_url("shore"), folder: self.path("") }
    }
}

impl Holder {
    pub fn at(&self, urls: &str) -> Self {
        Self { token: self.token.clone(), urls: urls.into(), folder: self.folder.clone() }
    }

    pub fn command(&self, line: &str) -> Command {
        let mut driftnet = Command::new(DRIFTNET);
        driftnet.args(line.split_whitespace()).args(["--shore", &self.urls]).current_dir(&self.folder);
        driftnet.env("DRIFTNET_TOKEN", &self.token).env("DRIFTNET_OPERATOR", "someone else");
        driftnet
    }

    pub fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Returns stdout.
    pub fn ok(&self, line: &str) -> String {
        let output = self.run(line);
        assert!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{line} --json"))).unwrap()
    }

    pub fn refused(&self, line: &str, hint: &str) {
        let output = self.run(line);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(1) && error.contains(hint),
            "`{line}` should say {hint:?}: {error}"
        );
    }

    /// Asks under shore's host name, trusting only shore's authority. `line` is a method and a path.
    pub fn curl_command(&self, line: &str) -> Command {
        let (method, path) = line.split_once(' ').unwrap();
        let mut curl = Command::new("curl");
        curl.args([
            "-sS",
            "--noproxy",
            "*",
            "--cacert",
            "shore/data/api-ca.pem",
            "-w",
            "\n%{http_code}",
            "-X",
            method,
        ]);
        curl.args([
            "--connect-to",
            &self.urls.replace("https://", "::"),
            &format!("https://{HOST_NAME}{path}"),
        ]);
        if !self.token.is_empty() {
            curl.args(["--oauth2-bearer", &self.token]);
        }
        curl.current_dir(&self.folder);
        curl
    }

    pub fn curl(&self, line: &str, body: &str) -> (u16, Value) {
        let data = if body.is_empty() { vec![] } else { vec!["--data-binary", body] };
        answer_of(self.curl_command(line).args(data).output().unwrap())
    }
}

/// The status and the body that curl printed. A body that is not JSON becomes a string.
pub fn answer_of(curl: Output) -> (u16, Value) {
    let printed = String::from_utf8_lossy(&curl.stdout);
    let (body, status) = printed.rsplit_once('\n').unwrap();
    assert_ne!(status, "000", "{}", String::from_utf8_lossy(&curl.stderr));
    (status.parse().unwrap(), serde_json::from_str(body).unwrap_or(body.into()))
}

/// Returns the URL of a relay to `address`. Once `is_cut` holds, it closes each connection in place of passing an answer on.
pub fn lossy_relay(address: String, is_cut: impl Fn() -> bool + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind((address.split_once(':').unwrap().0, 0)).unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut shore, is_cut) = (TcpStream::connect(&address).unwrap(), is_cut.clone());
            let (mut from, mut to) = (client.try_clone().unwrap(), shore.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut buffer = [0; 16 << 10];
                while let Ok(len @ 1..) = shore.read(&mut buffer)
                    && !is_cut()
                    && client.write_all(&buffer[..len]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    url
}

/// Returns the URL of a relay to `address`. Before each piece of a request, it tells `pace` how much has gone before.
pub fn paced_relay(address: String, pace: impl Fn(usize) + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind((address.split_once(':').unwrap().0, 0)).unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut shore, pace) = (TcpStream::connect(&address).unwrap(), pace.clone());
            let (mut from, mut to) = (shore.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            thread::spawn(move || {
                let (mut buffer, mut sent) = ([0; 16 << 10], 0);
                while let Ok(len @ 1..) = client.read(&mut buffer) {
                    pace(sent);
                    shore.write_all(&buffer[..len])?;
                    sent += len;
                }
                shore.shutdown(Shutdown::Write)
            });
        }
    });
    url
}
