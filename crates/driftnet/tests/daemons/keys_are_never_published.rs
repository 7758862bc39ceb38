use std::{fs, process::Command};

use crate::harbour::{Harbour, noise};

#[test]
fn whatever_their_file_is_called_and_wherever_in_it_they_lie() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.write_model(2);
    let publish = "publish model2 --version 2 --key fleet/release.key --config shore/driftnet.toml";
    let pem = |kind: &str, line_end: &str| {
        format!("-----BEGIN {kind}-----{line_end}{}{line_end}", "Ab1+".repeat(16))
    };
    harbour.wait_until("shore has a link", || !harbour.read("shore/data/dashboard.url").is_empty());
    let own = ["root", "release", "rollout", "boat", "frame"]
        .map(|role| harbour.read(&format!("fleet/{role}.key")));
    let others = [
        harbour.read("shore/data/dashboard.url"),
        pem("PRIVATE KEY", "\n"),
        pem("OPENSSH PRIVATE KEY", "\n"),
        pem("EC PRIVATE KEY", "\r\n"),
        pem("PRIVATE KEY", "\\n"),
        pem("RSA PRIVATE KEY", "\nProc-Type: 4,ENCRYPTED\n"),
        pem("PGP PRIVATE KEY BLOCK", "\n\n"),
        pem("PGP PRIVATE KEY BLOCK", "\\n\\n"),
        pem("PGP PRIVATE KEY BLOCK", "\\r\\n\\r\\n"),
        pem("PGP PRIVATE KEY BLOCK", "\", \"\", \""),
        pem("PGP PRIVATE KEY BLOCK", "&#10;&#10;"),
        pem("PGP PRIVATE KEY BLOCK", "\nCharset: UTF-8\n\n"),
        "Key: (private-key (ecc (curve Ed25519)".to_owned(),
    ];
    let binary = [
        [&b"\x94\x58\x04\x60\0\0\0\x16\x09\x2b\x06\x01\x04\x01\xda\x47\x0f\x01"[..], &noise(3, 72)].concat(),
        [&b"\x95\x07\x18\x04\x60\0\0\0\x01\x10\0"[..], &noise(3, 512), b"\0\x11\x01\0\x01"].concat(),
        [&b"\x95\x03\xa8\x04\x60\0\0\0\x01\x08\x20"[..], &noise(3, 260), b"\0\x11\x01\0\x01"].concat(),
    ];
    for secret in own.into_iter().chain(others).map(String::into_bytes).chain(binary) {
        // Across the edge of a block.
        let bytes = [noise(1, (1 << 20) - 30), secret, noise(2, 1000)].concat();
        fs::write(harbour.path("model2/weights/layer"), bytes).unwrap();
        harbour.refused(publish, &["weights/layer", "every boat would get"]);
    }
    harbour.refused("new-fleet other --model model2", &["weights/layer"]);

    let harmless = [&pem("PUBLIC KEY", "\n"), "-----BEGIN PRIVATE KEY-----\0", "driftnet-root-key HEX"];
    fs::write(harbour.path("model2/weights/layer"), harmless.concat()).unwrap();
    harbour.ok(publish);
}

#[test]
fn nor_in_an_archive_or_behind_a_link() {
    let harbour = Harbour::new(&["auk"]);
    harbour.write_model(2);
    let pack = |script: &str, file: &str| {
        let script = format!("rm -f model2/extra; file={file}; {script}");
        assert!(
            Command::new("sh")
                .args(["-ec", &script])
                .current_dir(harbour.path(""))
                .status()
                .unwrap()
                .success()
        );
    };
    // Text that repeats, so that no packer stores it as it is.
    fs::write(
        harbour.path("secret"),
        harbour.read("fleet/root.key").repeat(9) + &"0123456789abcdef".repeat(99),
    )
    .unwrap();
    fs::write(harbour.path("harmless"), "nothing to hide\n".repeat(99)).unwrap();
    for file in ["secret", "harmless"] {
        let packed = zstd::encode_all(harbour.read(file).as_bytes(), 19).unwrap();
        fs::write(harbour.path(format!("{file}.zst")), packed).unwrap();
    }
    let scripts = [
        "gzip <$file >model2/extra",
        "tar -czf model2/extra model1 $file",
        "(gzip <harmless; gzip <$file) >model2/extra",
        "tar -czf model2/extra $file model1; truncate -s 100000 model2/extra",
        "python3 -m tarfile -c it.tar.bz2 $file; mv it.tar.bz2 model2/extra",
        "python3 -m tarfile -c it.tar.xz $file; mv it.tar.xz model2/extra",
        "python3 -m zipfile -c model2/extra model1 $file",
        "python3 -m zipfile -c it.zip $file; tar -czf model2/extra it.zip",
        "tar -czf model2/extra $file.zst",
        r"(printf 'P*M\030\0\0\0\0'; cat $file.zst) >model2/extra",
        "python3 -m zipfile -c it.zip $file; (echo '#!/bin/python3'; cat it.zip) >model2/extra",
        r#"python3 -c "import zipfile as z; z.ZipFile('model2/extra', 'w', z.ZIP_LZMA).write('$file')""#,
        "gzip <$file >outside; ln -s ../outside model2/extra",
    ];
    for (at, script) in scripts.iter().enumerate() {
        let found = format!("new-fleet other{at} --model model2 --yes");
        pack(script, "secret");
        harbour.refused(&found, &["extra", "every boat would get"]);
        pack(script, "harmless");
        harbour.ok(&found);
    }
}

#[test]
fn nor_in_der_or_in_utf16() {
    let harbour = Harbour::new(&["auk"]);
    harbour.write_model(2);
    let run = |script: String| {
        let output =
            Command::new("sh").args(["-ec", &script]).current_dir(harbour.path("")).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
    };
    for (at, kind) in ["rsa", "ec -pkeyopt ec_paramgen_curve:P-384", "ed25519"].into_iter().enumerate() {
        run(format!("openssl genpkey -algorithm {kind} >key; openssl req -x509 -key key -subj /CN=a >crt"));
        let found = format!("new-fleet other{at} --model model2");
        for form in [
            "openssl pkey -in key -outform DER",
            "openssl pkcs8 -topk8 -nocrypt -in key -outform DER",
            "openssl pkcs8 -topk8 -passout pass: -in key -outform DER",
            "openssl pkcs8 -topk8 -v1 PBE-SHA1-3DES -passout pass: -in key -outform DER",
            "openssl pkcs12 -export -inkey key -in crt -passout pass:",
            "openssl pkcs12 -export -inkey key -in crt -passout pass: -keypbe NONE",
            "iconv -t utf-16le key",
            "iconv -t utf-16be fleet/root.key",
        ] {
            run(format!("{form} >model2/extra"));
            harbour.refused(&found, &["extra", "every boat would get"]);
        }
        run("(openssl x509 -in crt -outform DER; openssl pkey -in key -pubout -outform DER) >model2/extra"
            .into());
        harbour.ok(&found);
    }
}

#[test]
fn nor_as_strings_of_source_code_or_in_base64() {
    let harbour = Harbour::new(&["auk"]);
    harbour.write_model(2);
    let base64 = |bytes: &[u8], width: usize| {
        let digits = base64::Engine::encode(&base64::engine::general_purpose::STANDARD, bytes);
        Vec::from_iter(digits.as_bytes().chunks(width).map(String::from_utf8_lossy)).join("\n")
    };
    let pem = |kind: &str, key: &[u8]| {
        format!("-----BEGIN {kind}-----\n{}\n-----END {kind}-----\n", base64(key, 64))
    };
    let forms = |pem: &str| {
        let lines = [
            ("    '", "\\n'\n"),
            ("  \"", "\\n\" \\\n"),
            ("\t\"", "\\n\" +\r\n"),
            ("        text.append(b\"", "\");\n"),
            ("# ", "\n"),
            ("echo ", " >>key\n"),
        ];
        let source = lines.map(|(left, right)| pem.lines().map(|it| [left, it, right].concat()).collect());
        let wrapped =
            [64, 76, 9999].map(|width| format!("client-key-data: {}\n", base64(pem.as_bytes(), width)));
        let twice = base64(wrapped[2].as_bytes(), 9999);
        source.into_iter().chain(wrapped).chain([twice])
    };
    let ed25519 = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let rsa = [
        &b"\x30\x82\x04\xa4\x02\x01\0\x02\x82\x01\x01\0\xc0"[..],
        &noise(3, 255),
        b"\x02\x03\x01\0\x01",
        &noise(4, 900),
    ];
    let ssh = [&b"openssh-key-v1\0\0\0\0\x04none\0\0\0\x04none"[..], &noise(3, 200)];
    let keys = [
        rcgen::KeyPair::generate().unwrap().serialize_pem(),
        ed25519.serialize_pem(),
        pem("RSA PRIVATE KEY", &rsa.concat()),
        pem("OPENSSH PRIVATE KEY", &ssh.concat()),
    ];
    let own = [76, 9999].map(|width| base64(harbour.read("fleet/release.key").as_bytes(), width));
    let in_code = ["\" +\n\"", "\")\nkey.append(b\"", "&#10;"].map(|between| own[0].replace('\n', between));
    let in_json = [serde_json::json!({ "key": own[0] }), serde_json::json!(Vec::from_iter(own[0].lines()))];
    for text in keys
        .iter()
        .flat_map(|key| forms(key))
        .chain(in_json.map(|it| it.to_string()))
        .chain(in_code)
        .chain(own)
    {
        println!("{text}");
        fs::write(harbour.path("model2/settings"), text).unwrap();
        harbour.refused("new-fleet other --model model2", &["settings", "every boat would get"]);
    }
    let harmless = [ed25519.public_key_pem(), pem("PICTURE", &noise(5, 300_000))];
    fs::write(harbour.path("model2/settings"), String::from_iter(harmless.iter().flat_map(|it| forms(it))))
        .unwrap();
    harbour.ok("new-fleet other --model model2");
}

#[test]
fn nor_packed_and_then_in_base64() {
    let harbour = Harbour::new(&["auk"]);
    harbour.write_model(2);
    let packed = zstd::encode_all(harbour.read("fleet/release.key").repeat(3).as_bytes(), 19).unwrap();
    let text = base64::Engine::encode(&base64::engine::general_purpose::STANDARD, packed);
    fs::write(harbour.path("model2/settings"), text).unwrap();
    harbour.refused("new-fleet other --model model2", &["settings", "every boat would get"]);
}
