# Regular expressions on log bodies

## Problem

Counting `elapsed_ms\W+[1-9]\d\d\.` in 8.9 million lines took 10 CPU-s, more than VictoriaLogs. The template search found the lines with
the longest literal, and each of them was rebuilt and given to package `regexp`. An expression without a literal, such as any
`(?i)` or alternation, rebuilt every line and spent 20 to 30 µs on each.

## Options

| Option | Why not |
|---|---|
| Test more literals, and alternations of them, against the templates | No help where the literal is common or absent |
| A faster matcher on rebuilt lines | Rebuilding alone costs several hundred ns a line |
| A library with a lazy DFA | The template search needs to feed text in pieces and inspect the states |

## Choice

Package `dfa` builds the whole automaton from the program of `regexp/syntax`, and gives up above 1 MiB or a few milliseconds. An
immutable automaton needs no cache per goroutine. If it gives up, the old path runs.

All bodies of a template start in one state, so a literal is read once per template. For a slot, the matcher computes the states that
any value of its kind and length can reach. If the following literal leads all of them to one state, the slot is not decoded. That is
the usual case, because a partial match rarely survives the delimiter after a word. For a slot with a dictionary, the entries are
tried before the codes are read. Memtables and LogQL's later stages use the same automaton on plain text.

## Measurements

Nanoseconds per real line, on a shared machine. The lines are from the Nezha data set, each file as one block.
`go test ./internal/part/logbody -bench Match -lines FILE` repeats this.

| Expression | Train Ticket: `regexp` | Automaton | Templates | Online Boutique: `regexp` | Automaton | Templates |
|---|---|---|---|---|---|---|
| `(?i)error\|exception\|failed` | 17,626 | 1,089 | 485 | 11,373 | 497 | 134 |
| `\b[45]\d\d\b` | 8,459 | 859 | 677 | 5,846 | 548 | 264 |
| `[0-9a-f]{8}-[0-9a-f]{4}-4` | 10,030 | 741 | 435 | 5,523 | 418 | 174 |
| `[Oo]rder.*(success\|complete)` | 24,079 | 997 | 467 | 3,480 | 412 | 98 |
| `TraceID: a[0-9a-f]+f ` | 388 | 1,045 | 427 | 205 | 537 | 145 |

The first two columns of each file start from plain text, and the third from the stored form. The last row is a loss for the automaton on
plain text, where `regexp` skips to a literal prefix with vector instructions. The engine tests the required literals first, which
hides this only for lines that lack them.

On a cluster with empty caches, in CPU-ms of all nodes:

| Data | Expression | Before | After |
|---|---|---|---|
| 8.9M lines, compacted | `elapsed_ms\W+[1-9]\d\d\.` | 10,704 / 10,275 / 10,273 | 1,302 / 1,397 with the automaton alone; 866 / 871 / 842 with pooled buffers |
| 0.9M lines in flushes | The same | 1,389 | 125 |
| 0.9M lines in memtables | The same | 592 | 617 |
| 0.9M lines in flushes | `(?i)timeout\|refused\|\b5\d\d\b` | 26,865 | 585 |
| 0.9M lines in memtables | The same | 19,148 | 613 |

## A failure

A substring search in a memtable costs about 200 ns a line, because `bytes.Contains` stops at every occurrence of a frequent first
byte. Commit 9cbabcc compared the first and last byte at 8 positions at once. On the real lines it was 2 times faster for `err`, about equal for
three other substrings, and up to 8 times slower where the first byte is rare. It was removed.
