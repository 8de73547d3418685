package admission

// ClusterLoad counts the nodes by their Load. The zero value is that of an idle cluster.
type ClusterLoad struct {
	NodeCount    int
	BacklogCount int // Of the nodes with Load.HasBacklog.
	BehindCount  int
}

// IsCongested reports whether investigations wait for the processors of half of the nodes, so that more of them would not
// finish sooner. One slow node does not suffice, because its reads go to other replicas.
func (l ClusterLoad) IsCongested() bool { return 2*l.BacklogCount >= max(l.NodeCount, 1) }

// IsOverloaded reports whether a slow read can be waiting for the processors of a node. Otherwise it waits for something
// else, such as the object store.
func (l ClusterLoad) IsOverloaded() bool { return l.BacklogCount+l.BehindCount > 0 }

// IsStarved reports whether writes leave half of the nodes no capacity, even for one long read.
func (l ClusterLoad) IsStarved() bool { return 2*l.BehindCount >= max(l.NodeCount, 1) }

// GetClusterLoad counts the results of ListPeerLoads, or without any the Load of this node.
func (c *Controller) GetClusterLoad() (result ClusterLoad) {
	addNode := func(load Load) {
		if result.NodeCount++; load.HasBacklog() {
			result.BacklogCount++
		}
		if load.IsBehind() {
			result.BehindCount++
		}
	}
	for _, load := range c.ListPeerLoads() {
		addNode(load)
	}
	if result.NodeCount == 0 {
		addNode(c.GetLoad())
	}
	return result
}
