groups:
- name: rates
  interval: 1s
  rules:
  - record: instance:requests:rate4s
    expr: sum by (job, instance, code) (rate(requests_total[4s]))
  - record: job:errors:ratio
    expr: sum by (job) (instance:requests:rate4s{code="500"}) / sum by (job) (instance:requests:rate4s)
  - record: job:errors:average
    expr: avg_over_time(job:errors:ratio[5s])
  - record: job:requests:total
    expr: sum by (job) (requests_total)
  - record: requests:increase
    expr: sum(increase(job:requests:total[6s]))
  - record: evaluations:count
    expr: (evaluations:count + 1) or vector(1)
  - record: job:latency:rate4s
    expr: sum by (job) (rate(latency_seconds[4s]))
  - record: job:latency:quantile
    expr: histogram_quantile(0.9, job:latency:rate4s)
    labels: {quantile: "0.9"}
  - record: instance:load:high
    expr: load > 3
  - record: instances:loaded
    expr: count(instance:load:high)
- name: alerts
  interval: 2s
  labels: {team: cards}
  rules:
  - alert: ErrorRatioHigh
    expr: job:errors:average > 0.2
    for: 4s
    annotations: {summary: "{{ $labels.job }} fails {{ $value | humanizePercentage }} of its requests."}
  - alert: LoadHigh
    expr: instance:load:high
    for: 2s
    keep_firing_for: 3s
    labels: {host: "{{ $labels.instance | toUpper }}"}
  - alert: AlwaysTrue
    expr: count(load) > 0
    for: 14s
  - record: alerts:count
    expr: count by (alertstate) (ALERTS)
- name: delayed
  interval: 1500ms
  query_offset: 3s
  rules:
  - record: load:sum
    expr: scalar(sum(load))
