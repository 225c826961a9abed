"""The rules that a record must satisfy."""
