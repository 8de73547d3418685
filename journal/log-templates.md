# Stateless log templates

## Problem

Investigations compare template counts between windows, nodes and tiers, so a template cannot depend on what a miner has seen before.
The starting rule was: mask words with digits or in capitals, and keep the first 12 words. It gave 943 templates for the 899 statements
and formats of the synthetic corpus, whose messages come first. It had not been tried on real lines.

## Measurements

5,907 Java lines of Train Ticket from the Nezha data set (Yu et al., ESEC/FSE 2023), with 175 labels derived from their call sites.
A line is grouped correctly if its service and template select exactly the lines with its label. The first row is my reimplementation of
the starting rule, on words separated by spaces.

| Rule | Message only: correct, templates, split labels | With its header |
|---|---|---|
| Starting rule | 55.3%, 221, 27 | 74.2%, 184, 9 |
| Words split at punctuation; values of keys masked; headers not counted | 83.2%, 182, 6 | 84.6%, 180, 5 |
| Also mask the rest of a list that starts with a variable | **89.3%, 173, 1** | 90.8%, 171, 0 |

I looked at these lines while writing the rules, so the figures are optimistic. The remaining error is mostly 8 labels in pairs of call
sites whose first words are equal. The header contains the call site, which is why it raises every score.

The 6,339 mostly JSON lines of Online Boutique have no labels and give 99 templates. One statement that prints product descriptions
accounts for 9 of them. 30 s of the synthetic corpus give 756, because JSON and logfmt forms of one message share a template.

## Choices

- **JSON and logfmt use the message field**, wherever it is. Online Boutique's frontend puts three or four other fields first.
- **The error field follows the message**, because `request failed` with a new error is the new template that an investigation looks for.
- **Months and weekdays are variables.** Otherwise a syslog header makes every template new at midnight.
- **Line numbers are masked**, since a release changes them.

## Limit

Nothing stateless can tell `login by alice` from `login by token`. Such statements multiply, up to the number of distinct words in their
first 12 positions, so consumers must bound the number of templates that they keep.
