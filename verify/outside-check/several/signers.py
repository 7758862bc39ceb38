"""Keys that Driftnet never sees, set up as docs/keys.md says."""

import os
from pathlib import Path

from disks import sh

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
SIGNER = Path(__file__).resolve().with_name("signer.sh")


def make_outside_keys(folder: str) -> str:
    """Puts the root and release keys in SoftHSM, and the rollout key behind a command. Returns the options
    for `new-fleet`."""
    os.environ["SOFTHSM2_CONF"] = f"{folder}/softhsm.conf"
    sh(f"cd {folder}; mkdir hsm; echo directories.tokendir = {folder}/hsm >softhsm.conf; echo 1234 >pin")
    options = []
    for role in ("root", "release"):
        sh(f"softhsm2-util --init-token --free --label {role} --pin 1234 --so-pin 4321")
        sh(
            f"pkcs11-tool --module {MODULE} --token-label {role} --login --pin 1234 "
            f"--keypairgen --key-type EC:edwards25519 --label {role}"
        )
        uri = f"pkcs11:token={role};object={role}?module-path={MODULE}&pin-source={folder}/pin"
        options.append(f"--{role}-signer '{uri}'")
    sh(f"openssl genpkey -algorithm ed25519 -out {folder}/rollout.pem")
    sh(f"openssl pkey -in {folder}/rollout.pem -pubout -out {folder}/rollout.pub")
    options.append(f"--rollout-public rollout.pub --rollout-signer 'command:{SIGNER} {folder}/rollout.pem'")
    return " ".join(options)
