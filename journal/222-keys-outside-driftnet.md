# Keys on a token, or behind a command

Every key was a file. So a pipeline that could publish could also copy the release key, and whoever could log in at shore could copy the rollout key.

## What was decided

- **An outside key still has a key file,** which holds the public key and names the signer. The other choice was a setting in shore's config and an option on each of the eight commands that sign.
  With a file, `enrol`, `label`, `revoke`, `new-shore`, `backup`, `restore` and the steps of a rotation needed no new option.
- **Each signature is made by a child process.** A PKCS#11 module is a vendor's code, and a call into it cannot be interrupted. In shore's own process, a hang would leak a thread for each try, and a crash would end shore.
- **`release` signs through one trait with its own error type.** A secret fails as it did, a command's key with a message, and shore's with "not yet" ([223](223-shore-and-its-signer.md)). No signed format changed.
- **The `cryptoki` crate drives the module.** The only crate for URIs, `pkcs11-uri` 0.1.3, was not taken: the parser is 40 lines, and must be sure never to quote a value, which may be a PIN.
- **A PIN that was refused is never tried again by the same process.** Shore retries every few seconds, and tokens lock after a few wrong PINs. The PIN's file is read each time, so mending it needs no restart.
- **A new root key must sign once.** A rotation to a mistyped public key could never be undone. The other two keys can be given by their public halves alone.

## What a process for each signature costs

`enrol --count 900 --link` signs 901 times. These are single runs of the dev build, on a machine with a load of about 65 on 32 cores.

| Root key | Time | For each signature |
|---|---|---|
| A file | 0.36 s | |
| `openssl pkeyutl` as a command | 13.2 s | 14 ms |
| SoftHSM | 19.1 s | 21 ms |

A session that stayed open would be faster, but only a large enrolment would notice. The licences are signed one after another. On `enrol`'s 16 threads, a wrong PIN would have been tried 16 times at once.

## Not tried

No hardware token and no cloud was reached. The clouds' JSON forms are tested against samples that were written for the tests. A command's input is a file in memory and not a pipe, because openssl needs to know the size of what it signs in Ed25519.
