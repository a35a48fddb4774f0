"""Checks each row of docs/promise-list.md. The README beside this package is the guide."""
