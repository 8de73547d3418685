# Three small cases of reads under a snapshot

Status: fixed

Found by an independent model tester. Each case has its own cause and fix.

| Symptom | Entry | Test |
|---|---|---|
| A command's relative times followed the client's clock. | [Times](command-line-times-under-snapshot.md) | `TestTimesUnderASnapshotCountFromItsSeal` |
| An export went on after the release of its snapshot. | [Export](export-outlasts-release.md) | `TestExportEndsWithItsSnapshot` |
| The status was safe while both holders of a pinned, expired part were down. | [Status](status-ignores-pinned-parts.md) | `TestAssess` |
