# Masking by structure

## Problem

Release 0.5.0 found fields with one regular expression for each key, masked prose to the end of its line, and decided a scope for a whole resource.
Testers showed both lost data and leaks, and ten rules cost 33 to 100 times the CPU of ingest.

## Fields

| Option | Result |
|---|---|
| A JSON parser, with a fallback for other text | Rejected without a build. Real lines mix formats, and are truncated at either end. |
| Decode the whole text once for each level of escapes | Rejected without a build. A string that ends in a backslash then swallows the next field. |
| One scanner that reads each key backward from its operator, and decodes each string or URL as a layer with a map of offsets | Chosen. A stray quote hides no key. Ten rules cost 4 to 5 times the CPU of ingest, and the card rule 3 times (one run). |

The same scan says where a JSON number is, and how a quote is spelled at its depth, so a mask keeps the JSON valid.

## Derived data

A review proposed to blank all quoted text of each report whose windows overlap a masked row. That proves absence, but one erased address would destroy
the error messages and release IDs of every report of its hour, irreversibly. It was not built. Provenance is used where it is exact:

- A limited erasure skips a report that names none of its services, and a result of a rule that was computed from masked rows.
- Values that rows or reports have under a selected key are collected, and masked everywhere.
- The spellings that the store itself produces are few, so each is undone before the search: escapes, quoted regular expressions, floats, base64, truncation.

What remains is a search. A log template can cut a value without a truncation mark, so an erasure collects such templates from its rows.
A new spelling in reports needs a case in `redact/prose.go`.
