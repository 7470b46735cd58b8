"""Reads and corrupts the files in a process's data directory."""

import hashlib
import random
from pathlib import Path


def flip_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    used_byte_count = max(1, len(content.rstrip(b"\0")))
    content[random.randrange(used_byte_count)] ^= 1 << random.randrange(8)
    path.write_bytes(content)


def corrupt_files(data_directory: Path) -> None:
    """Flips one bit in each of up to three files, which are selected in proportion to their size."""
    paths = [path for path in data_directory.rglob("*") if path.is_file()]
    for path in random.choices(paths, [path.stat().st_size for path in paths], k=3):
        flip_bit(path)


def list_blobs(data_directory: Path) -> dict[str, Path]:
    return {path.name: path for path in (data_directory / "store" / "blobs").glob("*.v1")}


def is_corrupt(blob_path: Path) -> bool:
    """A blob's name starts with its SHA-256. A deleted blob is not corrupt."""
    try:
        return not blob_path.name.startswith(hashlib.sha256(blob_path.read_bytes()).hexdigest())
    except FileNotFoundError:
        return False
