package simulation

// Series is a metric stream that does not depend on the requests, such as that of a node or a database.
type Series struct {
	Instance   *Instance
	Name       string
	Attributes []string // Alternating keys and values.
	IsCounter  bool
	GetLevel   Curve // The value of a gauge, or the increase per second of a counter.
}

// AddSeries exports series at the export interval of the fleet, also if its services have no metrics.
func (f *Fleet) AddSeries(series Series) { f.series = append(f.series, series) }

func (s *simulator) startSeries(series Series, random *Random) {
	const counterAge = 3 * Day
	instance, interval := series.Instance, s.Telemetry.ExportInterval
	total, start := 0.0, instance.Lifetime.Start
	if start == 0 {
		total, start = counterAge*series.GetLevel(0), -counterAge
	}
	s.scheduleEvery(Interval{instance.Lifetime.Start + interval*random.Float64(), instance.Lifetime.End}, interval, func() {
		level := series.GetLevel(s.now)
		switch total += level * min(interval, s.now-start); {
		case instance.Outages.Contains(s.now):
		case series.IsCounter:
			s.emitCounter(instance, series.Name, start, total, series.Attributes...)
		default:
			s.emitGauge(instance, series.Name, level, series.Attributes...)
		}
	})
}
