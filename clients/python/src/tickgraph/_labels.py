"""The name, owner and priority of a new run."""

import dataclasses
import os
import pwd
from typing import Literal

Priority = Literal["low", "normal", "high"]


def get_login_name() -> str:
    """Returns the name that the tickgraph command uses, which is "?" for a user id without an account."""
    try:
        return pwd.getpwuid(os.getuid()).pw_name
    except KeyError:
        return "?"


@dataclasses.dataclass(frozen=True)
class Labels:
    name: str
    owner: str | None
    priority: Priority

    def to_json(self) -> dict[str, str]:
        owner = get_login_name() if self.owner is None else self.owner
        return {"name": self.name, "owner": owner, "priority": self.priority}

    def format_options(self) -> list[str]:
        return [f"--{key}={value}" for key, value in self.to_json().items()]
