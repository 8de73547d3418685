package control

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/placement"
)

// zoneTracker is updated on every node, so that a new leader of the catalog continues the delay of a zone's repair.
type zoneTracker struct {
	mutex   sync.Mutex
	monitor placement.ZoneMonitor
}

// assessZones returns placement.Options.FailedZones and DelaysZoneRepair for nodes.
func (c *catalogAccess) assessZones(nodes []*catalog.Node) (failedZones []string, delaysRepair bool) {
	totalLoad, count := 0.0, 0
	for _, node := range nodes {
		if node.IsEligible(catalog.RoleHot) && canLead(node) {
			totalLoad, count = totalLoad+c.options.Admission.GetPeerLoad(node.ID).Busy, count+1
		}
	}
	c.zones.mutex.Lock()
	defer c.zones.mutex.Unlock()
	failedZones = c.zones.monitor.ListFailedZones(nodes, time.Now())
	return failedZones, c.zones.monitor.ShouldDelayRepair(totalLoad/float64(max(count, 1)), time.Now())
}
