# Plumbing that stays in the project

## Problem

`src/io` has several hundred lines around common formats and protocols. Each part was compared with
one call of a Debian library. The alternatives were rejected on paper and not built.

| Code | Library under it | Alternative | Why it stays |
|---|---|---|---|
| `toml` | toml++ | Use toml++ directly | It refuses no unknown key, and its writer sorts the keys, so `format` would not come first |
| `csv_table` | libcsv | Use libcsv directly | It counts no lines and finds no header |
| `http_server` | Boost.Beast | prometheus-cpp's server, cpp-httplib | Both add threads, and a full lab already has 13,000 of 32,768 identifiers |
| `http_client` | Boost.Beast | libcurl | Every node would load its many shared libraries, for a client that only commands use |
| `codec` | msgpack-cxx, Boost.PFR | `MSGPACK_DEFINE` | It repeats each field's name, and has no memory budget |
| `pcapng` | None | libpcap | It cannot write the comments that carry the drop reason |

## Duplicates that were removed

Two owners of OpenSSL objects, a decimal parser, a checksum, a table cell formatter, a prefix formatter
and the name of the state file each existed a second time. One copy was also a defect: the diagnosis
commands' formatter printed a peer's control characters unescaped.
