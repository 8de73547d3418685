package admission

import "slices"

// Pressure tells how far a lack of capacity in the cluster delays reads. The values ascend.
type Pressure uint8

// The values of Pressure.
const (
	// PressureNone means that a slow read waits for something else, such as the object store.
	PressureNone Pressure = iota
	// PressureHigh means that further reads would wait for the processors of a node.
	PressureHigh
	// PressureBacklog means that reads queue on a node, so the oldest finish sooner without the others.
	PressureBacklog
	// PressureStarved means that writes leave at least half of the nodes no capacity, even for one read.
	PressureStarved
)

// GetPressure returns the Pressure of a node with the load l.
func (l Load) GetPressure() Pressure {
	switch {
	case l.Write >= MinSaturatedLoad:
		return PressureStarved
	case l.HasBacklog():
		return PressureBacklog
	case l.IsHigh():
		return PressureHigh
	}
	return PressureNone
}

// CombinePressures returns the Pressure of a cluster from those of its nodes, which it sorts.
func CombinePressures(pressures []Pressure) Pressure {
	if len(pressures) == 0 {
		return PressureNone
	}
	slices.Sort(pressures)
	return max(pressures[len(pressures)/2], min(pressures[len(pressures)-1], PressureBacklog))
}
