"""Reading a batch's JSON inputs."""

import json
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any


def read_inputs(given: str | Path | Mapping[str, Any]) -> list[str]:
    """As items of a JSON array. A file's own text is sent, since parsing would round its fractions.

    A file has one input, or an array of them. A folder stands for its .json files, with 2.json before 10.json.
    """
    if isinstance(given, Mapping):
        return [json.dumps(dict(given))]
    path = Path(given)
    if path.is_dir():
        files = [file for file in path.iterdir() if file.suffix.lower() == ".json" and not file.name.startswith(".")]
        if not files:
            raise ValueError(f"{path} has no .json file")
        files.sort(key=lambda file: (re.sub("[0-9]+", lambda number: number[0].zfill(40), file.name), file.name))
        return [signals for file in files for signals in read_inputs(file)]
    content = path.read_bytes()
    try:
        text = content.decode(json.detect_encoding(content)).strip()
        items = text[1:-1].strip() if isinstance(json.loads(text), list) else text
    except ValueError as error:
        raise ValueError(f"{path} is not JSON: {error}") from error
    return [items] if items else []
