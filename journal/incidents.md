# Incidents

In 0.4.0, four notifications of one alert made four reports, the alert's condition was ignored, a snapshot ended after 2 hours, and a report's
Markdown was 88% raw JSON.

| Question | Chosen | Rejected |
|---|---|---|
| Concurrent writers | One owner for each tenant applies them in order, and they share compare-and-swap commits in the record log. | A swap from every node: each conflict waits for an epoch. Independent events: nothing decides that two notifications are one incident. The catalog: incidents grow with retention. |
| What a commit stores | The whole of each changed incident, so a read is one record | Events, whose oldest would expire first. The price is a limit on notes. |
| Alerts of a cascade | Each service is investigated, and incidents with one cause merge. | Grouping by time: two faults at once would share a page. |
| A storm | After 8 incidents in 5 minutes, one for all, with an investigation of the tenant every 30 s at most | A queue of investigations, which would outlast the incident |
| A slow investigation | The notification waits 5 s for it, and 7 s in all, and is repeated every 5 s until it ends. | Sending first: with `group_wait: 0s` the page would never have the cause. |
| The condition | Its first selector, through recording rules, becomes the request's `symptom`. So do its matchers, and the direction and size of the change that crossed the threshold, from 2% to 20%, which the ruler measures over 30 minutes. With the name alone, a rise of 15% past the threshold was no cause, and a larger change of another series was. | Evaluating PromQL in the engine: its result has no records to attribute. Passing the threshold as a number: its unit is the expression's. |
| A hold | An extension of the report's own pin | A new pin: the evidence and links name the old ID. |

`TestAlertCarriesItsCauseAndBecomesAnExportedIncident` has a counter whose name means nothing to the engine: without the condition there is no
cause, and with it the issuer is named.
