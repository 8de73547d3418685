# Report search and baseline charts

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Search missed IDs and quoted phrases. The charts and links of baseline evidence showed the incident, and
  an onset was drawn in a chart of another week.
- **Cause.** An entry has only the key of an ID, and terms were split at spaces. Evidence that overlapped the charted
  time counted as current.
- **Fix.** A term is a phrase, the key of an ID or a word. Baseline evidence shows its baseline, and an onset is drawn
  only inside the axis.
- **Test.** `TestListFindsAnIDAndAPhrase`, `TestCauseAttributeValueIsComparedWithAllOthers`, `TestOnsetIsDrawnOnlyInsideTheAxis`.

`TestOnsetIsDrawnOnlyInsideTheAxis` was seen failing without its fix.
