#!/usr/bin/env python3
"""Prints a line of JSON per interval with the cumulative CPU, disk and network counters of this machine."""

import argparse
import contextlib
import json
import os
import re
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_seconds() -> dict[str, float]:
    fields = Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]
    return {state: int(field) / CLOCK_TICKS_PER_SECOND for state, field in zip(CPU_STATES, fields, strict=False)}


def read_thread_seconds() -> dict[tuple[str, str], float]:
    """Returns the CPU time of each thread of a JVM, by its id and its name without numbers."""
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has ended.
            if (process / "comm").read_text().strip() == "java":
                for task in (process / "task").iterdir():
                    name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                    user_ticks, system_ticks = map(int, rest.split()[11:13])
                    key = (task.name, re.sub(r"(?<!^C)[-# ]*\d+", "", name))
                    seconds[key] = (user_ticks + system_ticks) / CLOCK_TICKS_PER_SECOND
    return seconds


def read_disk_counters() -> dict[str, float]:
    """Returns those of the device that has been busy longest."""
    devices = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    fields = max(devices, key=lambda device: int(device[12]))
    return {"disk_busy_seconds": int(fields[12]) / 1000, "disk_written_bytes": 512 * int(fields[9])}


def read_sent_bytes() -> int:
    """Returns those of the interface that has sent most."""
    return max(int(path.read_text()) for path in Path("/sys/class/net").glob("*/statistics/tx_bytes"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval-seconds", type=float, default=5)
    interval_seconds = parser.parse_args().interval_seconds
    thread_seconds: dict[tuple[str, str], float] = {}
    while True:
        thread_seconds.update(read_thread_seconds())
        seconds_by_name: Counter[str] = Counter()
        for (_, name), seconds in thread_seconds.items():
            seconds_by_name.update({name: seconds})
        sample = {"time": time.time(), "cpu": read_cpu_seconds(), "threads": seconds_by_name}
        print(json.dumps({**sample, **read_disk_counters(), "sent_bytes": read_sent_bytes()}), flush=True)
        time.sleep(interval_seconds)


if __name__ == "__main__":
    main()
