"""State dicts, loads and other operations that read or replace a table's rows."""
