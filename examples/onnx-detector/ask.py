"""The `activate`, `stop` and `health` commands: passes that word to the running detector, and prints its answer."""

import os
import socket
import sys

with socket.socket(socket.AF_UNIX) as detector:
    detector.connect("detector.sock")
    detector.sendall(f"{sys.argv[1]} {os.environ.get('DRIFTNET_MODEL', '')}\n".encode())
    answer = detector.makefile().readline()
print(answer.strip() or sys.exit("the detector failed; see its log"))
