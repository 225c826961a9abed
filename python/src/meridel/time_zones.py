"""Time zones from the package `tzdata`. The host's database can be older than the `meridel` program's."""

import datetime
import functools
import importlib.resources
import zoneinfo


class _PackagedZone(zoneinfo.ZoneInfo):
    def __reduce__(self) -> tuple[object, ...]:
        """A zone from a file cannot be pickled otherwise, as for a process that is spawned."""
        return find_time_zone, (self.key,)


@functools.cache
def find_time_zone(name: str) -> zoneinfo.ZoneInfo | None:
    """Accepts a name in any letter case, as the program does."""
    package = importlib.resources.files("tzdata")
    for key in (package / "zones").read_text(encoding="ascii").split():
        if key.lower() == name.lower():
            if key != name:
                return find_time_zone(key)
            with (package / "zoneinfo" / key).open("rb") as file:
                return _PackagedZone.from_file(file, key)
    return None


def compute_offset_minutes(zone: datetime.tzinfo, start_seconds: float, end_seconds: float) -> int:
    """Returns the offset that gives the longest start of that period its business days, as in Rust."""
    # A caller's `ZoneInfo` has the host's rules, so only its name counts.
    if isinstance(zone, zoneinfo.ZoneInfo) and zone.key:
        zone = find_time_zone(zone.key) or zone
    start, end = (datetime.datetime.fromtimestamp(seconds, zone) for seconds in (start_seconds, end_seconds))
    day_start = datetime.datetime.combine(start.date(), datetime.time(), zone)
    midnight_seconds = (day_start + datetime.timedelta(days=1)).timestamp()
    if start.utcoffset() == end.utcoffset() and end_seconds < midnight_seconds:
        return (start.utcoffset() or datetime.timedelta()) // datetime.timedelta(minutes=1)
    day_minutes = day_start.replace(tzinfo=datetime.UTC).timestamp() // 60
    # In the first hour of a day of 25, midnight's offset would give the start the previous date.
    return int(max(day_minutes + 24 * 60 - midnight_seconds // 60, day_minutes - start_seconds // 60))
