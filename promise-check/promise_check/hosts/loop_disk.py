"""A disk whose power can be cut."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from promise_check.runtime import wait_until

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class LoopDisk:
    """An ext4 file system on a loop device, which can lose every write that no sync has covered."""

    def __init__(self, mount_point: Path) -> None:
        self.mount_point, self.image_path = mount_point, mount_point.with_suffix(".img")
        mount_point.mkdir()
        with self.image_path.open("wb") as file:
            file.truncate(2 << 30)
        subprocess.run(
            [
                "mkfs.ext4",
                "-q",
                "-J",
                "size=8",
                "-E",
                "lazy_itable_init=1,lazy_journal_init=1",
                "-N",
                "20000",
                self.image_path,
            ],
            check=True,
        )
        self.mount_image()

    def mount_image(self) -> None:
        subprocess.run(
            ["mount", "-o", "loop,noinit_itable,commit=60", self.image_path, self.mount_point], check=True
        )

    def unmount_image(self) -> bool | None:
        return wait_until(
            lambda: not subprocess.run(["umount", self.mount_point], capture_output=True).returncode, 60, 0.1
        )

    def sync_files(self) -> None:
        subprocess.run(["sync", "-f", self.mount_point], check=True)

    def drop_unsynced_writes(self) -> None:
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def remount_image(self) -> None:
        if not self.unmount_image():
            raise TimeoutError(f"{self.mount_point} is still busy after 60 s")
        self.mount_image()
