# Storing log bodies

## Problem

Bodies are most of a log line: 280 bytes in the synthetic corpus. Prototypes had shown 82 bytes a line with zstd alone, and 51 with
stateless templates and typed variables. Those templates masked numbers and hex, so enumerated words such as currencies multiplied
899 statements into 14,061 templates, and splitting took 670 to 1,470 ns a line.

## Choice

A storage template means nothing outside its block, so it can be learned. The first body of a kind is all literal. A later body with
the same delimiters turns each word in which it differs into a slot. Enumerated words become slots like any other, and a slot's
type comes from its values. Blocks of one service had 40 to 95 templates for 40 statements.

Words are runs of letters, digits and underscores, so a UUID is five hex slots and an IP address four decimal ones. That needs only three
types, and it makes substring search exact: a substring either lies in a literal, or its first word in a slot fixes all the rest.

The record's `template` value is a hint that keeps different statements with the same delimiters apart, and it selects the three
templates that a body is compared with before it is tokenized.

| Bytes per line | Templates | zstd, fastest | `zstd -19` |
|---|---|---|---|
| Train Ticket, 5,907 real Java lines | 10.7 | 18.9 | 12.6 |
| Online Boutique, 6,339 real JSON lines | 11.2 | 18.3 | 13.9 |

These lines are from the Nezha data set. They take 1,400 and 910 ns each to encode, against 490 to 720 for zstd, on a busy machine.
The command is `go test ./internal/part/logbody -bench Lines -lines FILE`.

| Per line of the merged synthetic corpus, median of 3 | ns |
|---|---|
| Search for `connection reset`, decided by literals | 29 |
| Search for a payment ID | 37 |
| Search for a UUID | 56 |
| Search for 8 digits, which many slots can hold | 95 |
| Read all columns, rebuilding the body | 462 |

## Wrong guesses

- Real lines repeat a trace ID across templates, so splitting by slot seemed sure to lose to zstd, and a block-wide dictionary of hex
  values was planned. Passing the binary hex stream through zstd was enough.
- Deciding on a dictionary from 8 values instead of 32 gained no measurable time, and cost 0.3 bytes a line on Online Boutique.
- Where the words live while a block is mined mattered more than any arithmetic. See [part-cpu.md](part-cpu.md).
