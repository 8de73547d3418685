package coverage

import "math"

// sessionIndexes has the log indexes of the first and the last batch of a session, in any signal.
type sessionIndexes struct{ first, last uint64 }

// judgeAnonymousSessions returns a judgement for each anonymous declaration of member, in order. Their sessions can be
// concurrent processes of one host, so each ends only as an instance does: as a whole, with a successor of its own.
func (c *epochClock) judgeAnonymousSessions(member *instance) (judgements []judgement) {
	var declarations []*declaration
	for index := range member.declarations {
		if current := &member.declarations[index]; current.isAnonymous {
			declarations, judgements = append(declarations, current), append(judgements, c.judgeDeclaration(current))
		}
	}
	if len(declarations) < 2 {
		return judgements
	}
	var sessions []judgedInstance
	var indexes []sessionIndexes
	positions := map[uint64]int{} // By sessionHash.
	for index, current := range declarations {
		position, exists := positions[current.sessionHash]
		if !exists {
			position, positions[current.sessionHash] = len(sessions), len(sessions)
			sessions = append(sessions, judgedInstance{instance: member, firstTime: current.firstTime, quietTime: math.MaxInt64})
			indexes = append(indexes, sessionIndexes{first: current.firstIndex})
		}
		session, j := &sessions[position], &judgements[index]
		session.judgements[current.signal], session.newestTime = j, max(session.newestTime, j.newestTime)
		session.signals |= 1 << current.signal
		session.quietTime = min(session.quietTime, c.Silence[current.signal].Tick.Sub(current.delivery))
		session.isOpen = session.isOpen || j.isOpen()
		indexes[position].last = max(indexes[position].last, current.lastIndex)
	}
	raiseFirstTimes(sessions, indexes)
	c.applySuccessors(sessions)
	return judgements
}

// raiseFirstTimes lets each session start after the open ones whose last batch precedes its first. A restarted process can
// begin with records of any age.
func raiseFirstTimes(sessions []judgedInstance, indexes []sessionIndexes) {
	for earlier := range sessions {
		for later := earlier + 1; sessions[earlier].isOpen && later < len(sessions); later++ {
			if session := &sessions[later]; indexes[earlier].last < indexes[later].first {
				session.firstTime = max(session.firstTime, min(sessions[earlier].newestTime, session.newestTime)+1)
			}
		}
	}
}
