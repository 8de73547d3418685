package coverage

// judgeAnonymousSessions returns a judgement for each anonymous declaration of member, in order. Those can be
// concurrent processes of one host, so each ends only as an instance does: with a successor of its own.
func (c *epochClock) judgeAnonymousSessions(member *instance) (judgements []judgement) {
	var declarations, openDeclarations []*declaration
	for index := range member.declarations {
		if current := &member.declarations[index]; current.isAnonymous {
			declarations, judgements = append(declarations, current), append(judgements, c.judgeDeclaration(current))
		}
	}
	if len(declarations) < 2 {
		return judgements
	}
	sessions := make([]judgedInstance, len(declarations))
	for index, current := range declarations {
		j := &judgements[index]
		sessions[index] = judgedInstance{
			instance: member, signals: 1 << current.signal, firstTime: current.firstTime, newestTime: j.newestTime,
			quietTime: c.Silence[current.signal].Tick.Sub(current.delivery),
			isOpen:    j.state != stateRetired && j.state != stateEnding,
		}
		sessions[index].judgements[current.signal] = j
		for _, earlier := range openDeclarations {
			if earlier.lastIndex < current.firstIndex { // A restarted process can begin with records of any age.
				sessions[index].firstTime = max(sessions[index].firstTime, min(earlier.watermark, j.newestTime)+1)
			}
		}
		if !current.isClosed {
			openDeclarations = append(openDeclarations, current)
		}
	}
	applySuccessors(sessions)
	return judgements
}
