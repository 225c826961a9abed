"""Time zones from the package `tzdata`. The host's database can be older than the `meridel` program's."""

import datetime
import functools
import importlib.resources
import zoneinfo


@functools.cache
def find_time_zone(name: str) -> zoneinfo.ZoneInfo | None:
    """Accepts a name in any letter case, as the program does."""
    package = importlib.resources.files("tzdata")
    for key in (package / "zones").read_text(encoding="ascii").split():
        if key.lower() == name.lower():
            with (package / "zoneinfo" / key).open("rb") as file:
                return zoneinfo.ZoneInfo.from_file(file, key)
    return None


def compute_offset_minutes(zone: datetime.tzinfo, unix_seconds: float) -> int:
    """A caller's `ZoneInfo` has the host's rules, so only its name counts."""
    if isinstance(zone, zoneinfo.ZoneInfo) and zone.key:
        zone = find_time_zone(zone.key) or zone
    offset = datetime.datetime.fromtimestamp(unix_seconds, zone).utcoffset()
    return (offset or datetime.timedelta()) // datetime.timedelta(minutes=1)
