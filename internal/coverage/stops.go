package coverage

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// StopComparisonDuration is the time before and after a Stop over which the rate of its service is compared.
const StopComparisonDuration = 5 * time.Minute

// addStop adds an unaccounted origin to c.Stops. Calls must ascend by stopTime. Instances that stop within
// StopComparisonDuration of each other are one Stop, because the rate in between measures neither.
func (c *Coverage) addStop(status *originStatus, isRecent bool) {
	// Most origins of a large Stop need no name, whose read would be a cache miss.
	getHost := func() string { return status.instance.name[:status.instance.hostLength] }
	if count := len(c.Stops); count > 0 {
		last := &c.Stops[count-1]
		if last.IsRecent == isRecent && (status.stopTime-last.Times.End < int64(StopComparisonDuration) || count >= MaxListedOrigins) {
			last.Times.End = status.stopTime + 1
			if len(last.Hosts) > 0 && !slices.Contains(last.Hosts, getHost()) {
				last.Hosts = append(last.Hosts, getHost())
			}
			if len(last.Hosts) > MaxListedOrigins {
				last.Hosts = nil
			}
			return
		}
	}
	c.Stops = append(c.Stops, Stop{
		Times: model.TimeRange{Start: status.stopTime, End: status.stopTime + 1}, Hosts: []string{getHost()}, IsRecent: isRecent,
	})
}
