"""Settings given as keywords, turned into the text that the library reads."""

import os
from collections.abc import Mapping
from datetime import timedelta
from typing import TypeAlias

FilePath: TypeAlias = str | os.PathLike[str]
Setting: TypeAlias = FilePath | int | timedelta | list[str]


def as_text(settings: Mapping[str, Setting]) -> dict[str, str]:
    return {key: _as_text(value) for key, value in settings.items()}


def _as_text(value: Setting) -> str:
    match value:
        case timedelta():
            return f"{value // timedelta(microseconds=1)}us"
        case list():
            return ",".join(value)
        case int() | float():
            return str(value)
        case _:
            return os.fspath(value)
