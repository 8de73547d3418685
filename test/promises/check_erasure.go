package main

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// erasureTimeout is three times the documented minimum.
const erasureTimeout = 15 * time.Minute

// checkErasure checks that no read has the redacted value, that the erasure completes, and that no later read has its value.
func (c *checker) checkErasure() {
	var startTime, completionTime int64
	for _, read := range c.events {
		switch {
		case read.HasRedactedValue:
			c.addViolation(violationLeak, read, "the response has the redacted value")
		case read.HasErasedValue && completionTime != 0 && read.Start > completionTime:
			c.addViolation(violationLeak, read, "the response has the value that was erased at %s", formatTime(completionTime))
		case read.ErasureState == "complete":
			c.counts["polls of a complete erasure"]++
			completionTime = cmp.Or(completionTime, read.End)
		case read.ErasureState != "":
			if startTime = cmp.Or(startTime, read.End); read.Start-startTime > int64(erasureTimeout) {
				c.addViolation(violationAvailability, read, "the erasure of %s has state=%s", formatTime(startTime), read.ErasureState)
			}
		}
	}
	if !slices.ContainsFunc(c.events, func(read *event) bool {
		return completionTime != 0 && read.API == apiLines && read.Status == http.StatusOK && read.Start > completionTime
	}) {
		c.addViolation(violationAvailability, &event{Kind: kindFinal}, "no export follows a complete erasure")
	}
}
