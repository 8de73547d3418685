package main

import "time"

// maximumRuleDelay is the default of rules.max_wait, plus the longest fault.
const maximumRuleDelay = 150*time.Second + outageLimit

// checkProgressions checks that each evaluation of a rule, note of an incident and pushed line is stored once, without a gap.
func (c *checker) checkProgressions() {
	var newestSampleTime int64 // Or the time of the first read.
	for _, read := range c.events {
		listed := read.Progression
		if listed == nil {
			continue
		}
		c.counts[read.API+" values compared"] += len(listed.Values)
		if listed.ExpectedCount != 0 && int64(len(listed.Values)) != listed.ExpectedCount {
			c.addViolation(violationProgression, read, "value_count=%d, expected %d", len(listed.Values), listed.ExpectedCount)
		}
		for index := 1; index < len(listed.Values); index++ {
			if previous := listed.Values[index-1]; listed.Values[index] != previous+listed.Step {
				c.addViolation(violationProgression, read, "value=%d follows value=%d, expected step=%d",
					listed.Values[index], previous, listed.Step)
				break
			}
		}
		if read.API != apiRecordedSamples {
			continue
		}
		if len(listed.Values) > 0 {
			newestSampleTime = listed.Values[len(listed.Values)-1] * int64(time.Millisecond)
		} else if newestSampleTime == 0 {
			newestSampleTime = read.Start
		}
		if read.Start-newestSampleTime > int64(maximumRuleDelay) {
			c.addViolation(violationAvailability, read, "no rule was evaluated since %s", formatTime(newestSampleTime))
		}
	}
}
