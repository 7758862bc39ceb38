"""A station's two places. Each is an ext4 image, so that a power cut really loses what was not synced."""

import fcntl
import os
import struct
import subprocess
from typing import Any

MEGABYTES = {"data": 96, "second": 16}
FIFREEZE = 0xC0045877
EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, 2
FILL = "for size in 32M 4M 512K 64K 4K; do while fallocate -l $size filler$((i+=1)); do :; done; done"


def sh(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, text=True, capture_output=True).stdout


def attempt(*command: Any, **options: Any) -> bool:
    return subprocess.run(command, capture_output=True, **options).returncode == 0


def make_image(name: str, image: str, contents: str | None = None) -> str:
    """An image for the place of this name, which holds a copy of that folder if there is one."""
    sh(f"truncate -s {MEGABYTES[name]}M {image}; mkfs.ext4 -q -m 0 -b 4096 {image}")
    sh(f"mkdir {image}.d; mount -o loop {image} {image}.d; rmdir {image}.d/lost+found")
    if contents and os.path.isdir(contents):
        sh(f"cp -a {contents}/. {image}.d")
    sh(f"umount {image}.d; rmdir {image}.d")
    return image


class Place:
    def __init__(self, station_folder: str, name: str) -> None:
        self.name, self.folder = name, f"{station_folder}/{name}"
        self.image = f"{self.folder}.img"
        # What is noted of the second place has a name of its own, so that it excuses nothing by accident.
        self.prefix = "" if name == "data" else "second_"
        self.blank = make_image(name, f"{self.folder}-blank.img", self.folder)
        sh(f"rm -rf {self.folder}; mkdir {self.folder}")
        self.replace(self.blank)
        self.mount()

    def mount(self) -> None:
        sh(f"mount -o loop,discard,commit=600 {self.image} {self.folder}")

    def unmount(self, *options: Any) -> bool:
        return attempt("umount", *options, self.folder)

    def replace(self, image: str) -> None:
        sh(f"rm -f {self.image}; cp --sparse=always {image} {self.image}")

    def copy(self, suffix: int) -> str:
        sh(f"cp --sparse=always {self.image} {self.folder}-{suffix}.img")
        return f"{self.folder}-{suffix}.img"

    def cut_power(self) -> None:
        self.ioctl(EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH)

    def freeze(self) -> None:
        self.ioctl(FIFREEZE, 0)

    def thaw(self) -> None:
        attempt("fsfreeze", "-u", self.folder)

    def make_read_only(self) -> None:
        sh(f"mount -o remount,abort {self.folder}")

    def fill(self) -> None:
        attempt("sh", "-c", f"i=0; {FILL}", cwd=self.folder, timeout=60)

    def make_room(self) -> None:
        sh(f"rm -f {self.folder}/filler*; sync -f {self.folder}")

    def ioctl(self, number: int, argument: int) -> None:
        folder = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, number, struct.pack("I", argument))
        finally:
            os.close(folder)
