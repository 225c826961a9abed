"""Checks of the stated limits on real processes. See docs/limit-check.md."""
