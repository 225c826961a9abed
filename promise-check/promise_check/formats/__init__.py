"""The encodings, implemented from the documents."""
