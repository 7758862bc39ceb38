"""One libtorrent client: torrent.py DATA FOLDER ADDRESS NEIGHBOUR...

It joins its neighbours while nobody has a piece. The client whose standard input closes becomes the seed.
This needs the system's Python, for which Debian builds libtorrent.
"""

import select
import sys
import time
from pathlib import Path

import libtorrent

PORT = 6881
# journal/16-peers-and-sweeps.md has the other settings that were tried.
PIECE = 16 * 1024
SETTINGS = {
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    # uTP backs off at every loss.
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "out_enc_policy": int(libtorrent.enc_policy.disabled),
    "unchoke_slots_limit": -1,
    # Few requests to each neighbour, so that no piece waits long behind a stalled connection.
    "max_out_request_queue": 16,
    "request_queue_time": 1,
    "min_reconnect_time": 1,
    "max_failcount": 31,
}


def describe(data):
    files = libtorrent.file_storage()
    libtorrent.add_files(files, str(data))
    torrent = libtorrent.create_torrent(files, PIECE, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(torrent, str(data.parent))
    return libtorrent.torrent_info(torrent.generate())


def connect(torrent, neighbours):
    while torrent.status().num_peers < len(neighbours):
        for neighbour in neighbours:
            torrent.connect_peer((neighbour, PORT))
        time.sleep(1)


def main(data, folder, address, *neighbours):
    session = libtorrent.session({**SETTINGS, "listen_interfaces": f"{address}:{PORT}"})
    torrent = session.add_torrent({"ti": describe(Path(data)), "save_path": folder, "flags": 0})
    connect(torrent, neighbours)
    print("connected", flush=True)
    while not torrent.status().is_seeding:
        if select.select([sys.stdin], [], [], 0.1)[0]:
            content = Path(data).read_bytes()
            for piece, offset in enumerate(range(0, len(content), PIECE)):
                torrent.add_piece(piece, content[offset : offset + PIECE], 0)
            break
    print("finished", flush=True)
    while True:
        time.sleep(60)


if __name__ == "__main__":
    main(*sys.argv[1:])
