#!/usr/bin/env python3
"""Samples the data directories of one machine's workers, independently of the workers' own counters.

Prints one CSV row per sample until it is terminated: the Unix times at which the scan started and ended, the bytes by
which checkpoint and blob files have grown so far, and the present size of the logs.
"""

import argparse
import contextlib
import os
import time
from pathlib import Path

LOG_PREFIX = "log-"
# A restarted worker copies its last log segment to this file.
SEGMENT_COPY_NAME = "temporary-segment"


def read_file_sizes(directories: list[Path]) -> tuple[dict[int, int], int]:
    """Returns the size of each file that is no log, by inode so that a rename is no growth, and the total log size."""
    sizes_by_inode: dict[int, int] = {}
    log_bytes = 0
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    status = Path(parent, name).stat()
                    if name.startswith(LOG_PREFIX) or name == SEGMENT_COPY_NAME:
                        log_bytes += status.st_size
                    else:
                        sizes_by_inode[status.st_ino] = status.st_size
    return sizes_by_inode, log_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DATA_DIRECTORY")
    parser.add_argument("--interval-seconds", type=float, default=0.25)
    arguments = parser.parse_args()
    previous_sizes, _ = read_file_sizes(arguments.directories)
    known_sizes = previous_sizes
    written_bytes = 0
    while True:
        time.sleep(arguments.interval_seconds - time.time() % arguments.interval_seconds)
        start_time = time.time()
        sizes, log_bytes = read_file_sizes(arguments.directories)
        for inode, size in sizes.items():
            known_size = known_sizes.get(inode, 0)
            # Files only grow, so a smaller one has reused the inode.
            written_bytes += size - known_size if size >= known_size else size
        # One scan can miss a file that is renamed meanwhile.
        known_sizes = previous_sizes | sizes
        previous_sizes = sizes
        print(f"{start_time:.3f},{time.time():.3f},{written_bytes},{log_bytes}", flush=True)


if __name__ == "__main__":
    main()
