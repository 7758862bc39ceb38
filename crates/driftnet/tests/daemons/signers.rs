//! Keys that are kept outside Driftnet: on a SoftHSM token, and behind a command that stands for a cloud's.

use std::{fs, process::Command};

use crate::harbour::Harbour;

pub const PIN: &str = "pin-8675309";
const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";

impl Harbour {
    fn tool(&self, line: &str) {
        let mut shell = Command::new("sh");
        let output =
            shell.args(["-c", line]).envs(&self.environment).current_dir(self.path("")).output().unwrap();
        assert!(output.status.success(), "`{line}` needs Debian's softhsm2, opensc and openssl: {output:?}");
    }

    /// Makes a token with a key of each label. Its PIN is in the file `pin`.
    pub fn make_token(&mut self, labels: &[&str]) {
        fs::create_dir(self.path("tokens")).unwrap();
        fs::write(self.path("pin"), format!("{PIN}\n")).unwrap();
        let config = self.path("softhsm2.conf");
        fs::write(&config, format!("directories.tokendir = {}\n", self.path("tokens").display())).unwrap();
        self.environment.insert("SOFTHSM2_CONF", config.display().to_string());
        self.tool(&format!("softhsm2-util --init-token --free --label fleet --pin {PIN} --so-pin so-{PIN}"));
        let tool = format!("pkcs11-tool --module {MODULE} --login --pin {PIN}");
        for label in labels {
            self.tool(&format!("{tool} --keypairgen --key-type EC:edwards25519 --label {label}"));
            self.tool(&format!(
                "{tool} --read-object --type pubkey --label {label} --output-file {label}.pub"
            ));
        }
    }

    /// Adds a key that wants the PIN again for each signature.
    pub fn make_guarded_key(&self, label: &str) {
        self.tool(&format!(
            "pkcs11-tool --module {MODULE} --login --pin {PIN} --keypairgen --key-type EC:edwards25519 \
             --label {label} --always-auth"
        ));
    }

    /// The URI of a key on the token, with no PIN.
    pub fn bare_uri(&self, label: &str) -> String {
        format!("pkcs11:token=fleet;object={label}?module-path={MODULE}")
    }

    pub fn uri(&self, label: &str) -> String {
        format!("{}&pin-source={}", self.bare_uri(label), self.path("pin").display())
    }

    /// Makes a key, `NAME.pub`, and returns its signer. That adds a line to `NAME.calls`, and first runs any `NAME.fault`.
    pub fn make_signing_command(&self, name: &str) -> String {
        self.tool(&format!(
            "openssl genpkey -algorithm ed25519 | tee {name}.pem | openssl pkey -pubout >{name}.pub"
        ));
        let script = "#!/bin/sh\necho >>$0.calls\n[ ! -e $0.fault ] || . $0.fault\n\
                      openssl pkeyutl -sign -inkey $0.pem -rawin -in /dev/stdin\n";
        self.tool(&format!("printf '{script}' >{name} && chmod +x {name}"));
        format!("command:{}", self.path(name).display())
    }

    pub fn set_fault(&self, name: &str, script: &str) {
        fs::write(self.path(format!("{name}.fault")), script).unwrap();
    }

    pub fn edit(&self, file: &str, old: &str, new: &str) {
        assert!(self.read(file).contains(old));
        fs::write(self.path(file), self.read(file).replace(old, new)).unwrap();
    }
}
