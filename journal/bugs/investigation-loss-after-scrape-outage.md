# A loss after an outage of the scraper had a wrong rate and onset

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** After 20 minutes without scrapes, a fall from 40/s to 4/s was printed as one to 36.8/s, from the start of the outage. A harmless fall by 20% could be a cause.
- **Cause.** A long cell in which the points stop or resume counted with its whole length, and so looked like a loss.
- **Fix.** Such a cell has no weight, like that of the first point. A change that follows the gap is dated by an interval that includes it.
- **Test.** `TestALossAfterAnOutageOfTheScraperHasItsOwnRate`, seen failing.
- **Cost.** A loss needs over a minute of points after the gap, as it does without one.
