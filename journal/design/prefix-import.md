# Importing prefixes

**Problem.** The import registered every ROA of an AS. A ROA for a /15 then took another AS's /16 inside
it, and that AS's traffic was dropped. In the global export of 2019-03-04, about one AS in nine covers
another's ROA. The import also accepted expired rows, and `--prune` with an export that lacked one trust
anchor withdrew 1,895 of a member's 2,181 prefixes.

**Nested ROAs.** Three options were considered.

| Option | Result |
|---|---|
| Register the /15 as the prefixes that remain around the hole | Not built. The registered prefixes would differ from the ROAs, and a later nested ROA would need a withdrawal. |
| Exclude each foreign prefix | Not built. It also excludes the member's own /18 inside the foreign /16. |
| Exclude the addresses whose longest ROA is foreign | Chosen. The exclusions are part of the same request, so no revision gives the range to the member. |

A ROA for AS0 is not foreign: nobody sends from it, so it stays protected. Inside a child alliance's present
blocks nothing is excluded, because the other AS may be a member there.

For 150 random ASes with a nested ROA in that export, a separate script computed the longest match at both
ends of every prefix and exclusion. It found no difference. A dry run on ten copies of the export, 768,030
rows, took 0.4 s and 136 MiB.

**Age.** Only the file's contents count. A copy or download resets the modification time, so that would accept
old data and refuse a current export that was unpacked from an archive.

**Lists.** bgpq4 prints one address family per run, so `--prune` with its IPv4 output would have withdrawn every
IPv6 prefix. It now prunes only the families in the file. A plain list may have nothing but prefixes and
comments. Ignoring further columns would make an export with an unknown header, or a members file, import every
network's prefixes for one member.

Five sample files were saved again in 168 ways, as spreadsheets and people do. None was misread. All but one
of the refused ones had other content or an ambiguous number; the exception is a list with a column of notes.
