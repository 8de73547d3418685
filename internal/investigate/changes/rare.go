package changes

// RareMessage is a log template that is much more frequent than usual in a time range.
type RareMessage struct {
	// Record is its first record in the range.
	Record
	// Count is that of the range, and UsualCount what the time before it predicts.
	Count, UsualCount float64
}

// IsOfRequest reports whether the first record of m has a trace ID.
func (m *RareMessage) IsOfRequest() bool { return m.hasTrace }
