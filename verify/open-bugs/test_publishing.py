"""Shore takes a release that it should refuse, or says that it took one that it dropped."""

import io
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

from harness.api import API, PORT, call, client, new_token, relay
from harness.commands import must, publish, rotate, try_publish
from harness.etcd import HOSTS
from harness.fleets import fleet
from harness.models import model, noise
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.shores import FIRST, SHORES, cabled_fleet
from harness.status import audit, is_rolled_back, status, versions


def shores_with_an_api():
    api = f'[api]\nlisten = "0.0.0.0:{PORT}"\nnames = {["127.0.0.1", *HOSTS.values()]}\n'
    cabled_fleet("auk", aboard="", ashore=api)
    assert until(lambda: all(status(it)["fleet"]["recovered"] for it in SHORES), 90), (
        "a shore has met no boat"
    )


def upload_across_a_rotation(host):
    """Returns whether the exit code, the releases and the audit log each say that it was published."""
    sent, is_halfway, may_go_on = 0, threading.Event(), threading.Event()

    def stall_halfway(piece):
        nonlocal sent
        sent += len(piece)
        if sent > 400_000:
            is_halfway.set()
            may_go_on.wait()

    job = client(new_token("ci"), relay(stall_halfway, host))
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(try_publish, model("v2", head=noise(2, 1_000_000)), at=".", env=job)
        assert is_halfway.wait(60), "no upload began"
        time.sleep(1)
        if not CONTROL:
            rotate("release")
            must("import", FLEET / "amendments")
        may_go_on.set()
    return {"exit": upload.result().code == 0, "list": 2 in versions(), "audit": "publish" in audit().lower()}


def test_an_upload_across_a_rotation_is_audited_as_published():
    """When a key is rotated during an upload, the exit code, the releases and the audit log must agree.

    The control rotates nothing."""
    fleet("auk", ashore=API)
    assert until(lambda: status()["fleet"]["recovered"], 60), "shore has met no boat"
    is_published = upload_across_a_rotation("127.0.0.1")
    demand(len(set(is_published.values())) == 1, f"it is published: {is_published}")


def test_three_shores_call_an_upload_across_a_rotation_published():
    """With three shores too, the exit code, the releases and the audit log must agree after such an upload.

    The control rotates nothing."""
    shores_with_an_api()
    is_published = upload_across_a_rotation(HOSTS[FIRST])
    demand(len(set(is_published.values())) == 1, f"it is published: {is_published}")


def test_a_second_rollback_in_one_upload_gets_204_and_is_dropped():
    """Two rollback bundles that are joined in one upload must both take effect, or be refused.

    The control posts them one by one."""
    fleet("auk", ashore=API)
    token, bundles = new_token("ci"), []
    for version in 2, 3:
        publish(model(f"v{version}"))
        must("rollback", version, "--key", FLEET / "rollout.key", "--out", TOP / f"{version}.bundle")
        bundles.append((TOP / f"{version}.bundle").read_bytes())
    bodies = bundles if CONTROL else [b"".join(bundles)]
    codes = {call(token, "POST", "/v1/releases", body)[0] for body in bodies}
    done = [version for version in (2, 3) if is_rolled_back(version)]
    demand(codes != {204} or done == [2, 3], f"HTTP {codes}, and the rolled-back versions are {done}")


def test_publish_signs_a_key_in_some_zip_files():
    """A model must be refused if it holds the release key in a zip with LZMA members, or behind a `#!` line.

    The control has a plain deflated zip."""

    def zipped_key(method):
        with zipfile.ZipFile(out := io.BytesIO(), "w", method) as archive:
            archive.write(FLEET / "release.key", "release.key")
        return out.getvalue()

    def is_signed(name, content):
        done = try_publish(model(name, **{name: content}), "--yes")
        assert done.code == 0 or name in done.text, f"`publish` gave {done}"
        return done.code == 0

    fleet("auk")
    publish(model("v2"))
    deflated = zipped_key(zipfile.ZIP_DEFLATED)
    unusual = {"lzma.zip": zipped_key(zipfile.ZIP_LZMA), "app.pyz": b"#!/usr/bin/env python3\n" + deflated}
    files = {"plain.zip": deflated} if CONTROL else unusual
    signed = [name for name, content in files.items() if is_signed(name, content)]
    demand(not signed, f"signed with the key inside: {signed}")
