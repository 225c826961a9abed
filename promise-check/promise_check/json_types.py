"""The type of a parsed JSON object."""

from typing import Any

JsonObject = dict[str, Any]
