# The web UI lost a typed note

Status: fixed

**Found by** an independent model tester, in a browser.

**Symptom.** "Retry" after a slow update emptied the field and stored nothing. Another view or a reload discarded a draft, and pasted lines lost their line breaks.

**Cause.** The button of the loading state always reloaded the view. The draft existed only in an input of one line.

**Fix.** In a form, that button submits again. The tab's `sessionStorage` keeps the values of an incident form with their request ID, so a repetition after a reload
is stored once. Signing out discards them. The note is a text area.

**Cost.** A draft stays in the tab's `sessionStorage` until it is sent, the user signs out, or the tab is closed.

**Test.** `TestPeopleShareAnIncidentPage` (`testNoteDraft`).
