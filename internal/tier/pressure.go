package tier

import (
	"context"
	"time"
)

// pressureDelayPolls is the number of poll intervals that eviction gets to relieve a disk before pins are refused.
const pressureDelayPolls = 16

// updatePressure reports pin pressure while superseded parts keep the disk nearly full despite eviction.
func (m *Mover) updatePressure(context.Context) error {
	usedBytes, capacityBytes := m.store.disk.getUsage()
	var supersededBytes int64
	switch {
	case float64(usedBytes) < pressureFraction*float64(capacityBytes):
		m.overloadedSince = time.Time{}
	case m.overloadedSince.IsZero():
		m.overloadedSince = time.Now()
	case time.Since(m.overloadedSince) >= pressureDelayPolls*m.options.PollInterval:
		for _, local := range m.listLocalCopies() {
			if !local.entry.IsLive() {
				supersededBytes += local.entry.SizeBytes
			}
		}
	}
	hasPressure := float64(supersededBytes) > minSupersededPortion*float64(capacityBytes)
	if m.store.hasPressure.Swap(hasPressure) != hasPressure {
		m.store.logger.Warn("pin pressure changed", "pressure", hasPressure, "used_bytes", usedBytes, "capacity_bytes", capacityBytes)
	}
	return nil
}
