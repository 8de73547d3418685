package consensus

import (
	"maps"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// maxObservationGap is the longest time between two observations of a node across which a witness assumes that the node
// did not run unseen. A longer gap discards the evidence.
const maxObservationGap = 1400 * time.Millisecond

// exitEvidence has, for voters that a restarted node may be unable to reach, the reports that replace their own. A
// witness that saw the node's previous boot end has a voter's reports in two cases:
//   - The voter gave them after both had seen that boot end.
//   - That boot had fenced the voter until its end. The stamp that the witness has verified then includes everything
//     that the two did together, and the reports are empty.
//
// A firewall that resets the witness's connections looks like an exit. So the node gets the evidence only if its
// volatileRecord shows that its disk has lost nothing since that boot began.
type exitEvidence map[model.NodeID]map[GroupID]report

// observation is what the polls of one peer have shown.
type observation struct {
	bootID      uint64
	bootNumber  uint64
	polledAt    time.Time // When the last answered poll was sent.
	fencedNodes []model.NodeID

	// The remaining fields are valid if evidence is not nil.
	evidence     exitEvidence
	exitedBoot   uint64 // The number of the boot that has ended.
	exitTime     time.Time
	lastDownTime time.Time
	nextBootID   uint64 // The boot for which evidence holds. Zero while the peer is down.
}

func (o *observation) isDown() bool {
	return o.evidence != nil && o.nextBootID == 0 && time.Since(o.lastDownTime) <= maxObservationGap
}

// evidenceStore holds this node's evidence about its peers, and theirs about this node. It is safe for concurrent use.
type evidenceStore struct {
	mutex        sync.Mutex
	observations map[model.NodeID]*observation
	received     exitEvidence
}

func newEvidenceStore() *evidenceStore {
	return &evidenceStore{observations: map[model.NodeID]*observation{}, received: exitEvidence{}}
}

func (s *evidenceStore) getObservationLocked(node model.NodeID) *observation {
	if s.observations[node] == nil {
		s.observations[node] = &observation{}
	}
	return s.observations[node]
}

func (s *evidenceStore) deleteObservation(node model.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.observations, node)
}

// recordBoot notes that node runs the verified boot of current, and returns the evidence for that boot.
func (s *evidenceStore) recordBoot(node model.NodeID, current stamp) (evidence exitEvidence, exitedBoot uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodeObservation, bootID := s.getObservationLocked(node), current.BootID
	if nodeObservation.isDown() && bootID != nodeObservation.bootID {
		nodeObservation.nextBootID = bootID
	}
	if nodeObservation.nextBootID != bootID {
		nodeObservation.evidence = nil
	}
	if nodeObservation.bootID != bootID {
		nodeObservation.bootID, nodeObservation.bootNumber, nodeObservation.polledAt = bootID,
			current.BootNumber, time.Time{}
	}
	return maps.Clone(nodeObservation.evidence), nodeObservation.exitedBoot
}

// recordAnswer stores the response to a poll of node that was sent at polledAt.
func (s *evidenceStore) recordAnswer(node model.NodeID, polledAt time.Time, response *pollResponse) {
	s.recordBoot(node, response.Stamp)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodeObservation := s.getObservationLocked(node)
	nodeObservation.polledAt, nodeObservation.fencedNodes = polledAt, response.FencedNodes
	for _, other := range s.observations {
		if response.HasReports && other.needsReportsOf(node) && other.exitTime.Before(polledAt) {
			other.evidence[node] = response.Reports
		}
	}
}

func (o *observation) needsReportsOf(voter model.NodeID) bool {
	_, exists := o.evidence[voter]
	return o.isDown() && !exists
}

func (s *evidenceStore) needsReportsOf(voter model.NodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for node, nodeObservation := range s.observations {
		if node != voter && nodeObservation.needsReportsOf(voter) {
			return true
		}
	}
	return false
}

// recordExit notes that the machine of node runs no Raft host. It reports whether that has been seen without a gap
// since the last answer.
func (s *evidenceStore) recordExit(node model.NodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodeObservation, now := s.getObservationLocked(node), time.Now()
	if !nodeObservation.isDown() {
		responseAge := now.Sub(nodeObservation.polledAt)
		if responseAge > maxObservationGap {
			return false
		}
		nodeObservation.evidence, nodeObservation.exitTime, nodeObservation.nextBootID = exitEvidence{}, now, 0
		nodeObservation.exitedBoot = nodeObservation.bootNumber
		for _, fencedNode := range nodeObservation.fencedNodes {
			if responseAge < fenceDuration {
				nodeObservation.evidence[fencedNode] = nil
			}
		}
	}
	nodeObservation.lastDownTime = now
	return true
}

func (s *evidenceStore) addReceived(evidence exitEvidence) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(s.received, evidence)
}

// findReport returns the report of voter that a witness has given this node.
func (s *evidenceStore) findReport(voter model.NodeID, group GroupID) (report, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reports, exists := s.received[voter]
	return reports[group], exists
}
