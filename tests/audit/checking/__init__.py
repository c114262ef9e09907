"""Judges a record against the promises. It needs nothing but the files."""
