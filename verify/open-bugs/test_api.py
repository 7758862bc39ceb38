"""The API lets down a client that is slow, or that shares its address with busy ones."""

import http.client
import random
import threading
import time

from harness.api import API, PORT, client, new_token, trust
from harness.commands import publish, run
from harness.fleets import fleet
from harness.models import model
from harness.outcome import demand
from harness.setting import CONTROL


def test_one_tokens_pollers_shut_out_anothers_rollback():
    """Every rollback must be taken while 200 clients at the same address poll with another token.

    In the control they poll from another address."""

    def poll():
        source = ("127.0.0.2" if CONTROL else "127.0.0.1", 0)
        while not is_over.wait(0.05 + random.random() / 10):
            link = http.client.HTTPSConnection(
                "127.0.0.1", PORT, context=tls, timeout=20, source_address=source
            )
            try:
                while not is_over.is_set():
                    link.request("GET", "/v1/status", headers={"Authorization": f"Bearer {viewer}"})
                    link.getresponse().read()
                    time.sleep(0.5)
            except (OSError, http.client.HTTPException):
                link.close()

    fleet("auk", ashore=API)
    released = list(range(2, 22))
    for version in released:
        publish(model(f"v{version}"))
    viewer, job = new_token("pollers", "view"), client(new_token("ci"))
    tls, is_over = trust(), threading.Event()
    pollers = [threading.Thread(target=poll, daemon=True) for _ in range(200)]
    for poller in pollers:
        poller.start()
    time.sleep(3)
    codes = [run("rollback", version, at=".", env=job).code for version in released * 4]
    is_over.set()
    for poller in pollers:
        poller.join()
    demand(not any(codes), f"{codes.count(0)} of {len(codes)} rollbacks were taken")
