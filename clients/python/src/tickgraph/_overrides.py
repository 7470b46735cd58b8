"""Converts Python values to the KEY=VALUE overrides of a scenario."""

import datetime
import json
import os
from collections.abc import Mapping

import numpy as np

from tickgraph._calendar import parse_date

Overrides = Mapping[str, object]


def format_overrides(overrides: Overrides | None) -> list[str]:
    return [f"{key}={_format_toml(value)}" for key, value in (overrides or {}).items()]


def _format_toml(value: object) -> str:
    if isinstance(value, datetime.date | np.datetime64):
        return parse_date(value).isoformat()
    if isinstance(value, np.ndarray) and value.dtype.kind == "M":  # tolist would convert nanoseconds to integers.
        return _format_toml(list(value) if value.ndim else value[()])
    if hasattr(value, "tolist"):  # A NumPy scalar or array, or a pandas Series.
        value = value.tolist()
    if isinstance(value, str | os.PathLike):
        # ASCII output is independent of the locale in which the JVM decodes its arguments.
        return '"' + "".join(map(_escape_character, os.fsdecode(value))) + '"'
    if isinstance(value, bool | int | float):
        return json.dumps(value, allow_nan=False)
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{_format_toml(str(key))} = {_format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list | tuple | range):
        return "[" + ", ".join(map(_format_toml, value)) + "]"
    raise TypeError(f"Cannot use {value!r} in an override: expected a number, bool, string, date, path, list or dict")


def _escape_character(character: str) -> str:
    return character if " " <= character <= "~" and character not in '"\\' else f"\\U{ord(character):08x}"
