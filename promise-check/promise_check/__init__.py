"""A black-box check of docs/guarantees.md on real processes. See docs/promise-check.md."""
