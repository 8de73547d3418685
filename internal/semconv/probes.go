package semconv

import (
	"regexp"
	"strings"
)

var probePattern = regexp.MustCompile(`(?i)^/?grpc\.health\.v1\.Health/Check$|^((GET|HEAD) )?` +
	`(/(api|v\d+|actuator|internal|management|q|-|_|health))*` +
	`/_{0,2}(health(z|y|[_-]?check)?|live(z|ness)?|read(y|yz|iness)|startupz?|ping|metrics|prometheus)/?$`)

// IsProbe reports whether a span name or a route is a usual one of a liveness, readiness or startup probe, or of a
// metrics scrape.
func IsProbe(name string) bool {
	// The start of the last segment rules out nearly all other names, at a hundredth of the cost of the pattern.
	segment := strings.TrimLeft(name[strings.LastIndexByte(strings.TrimSuffix(name, "/"), '/')+1:], "_")
	for _, prefix := range [...]string{"chec", "heal", "live", "read", "star", "ping", "metr", "prom"} {
		if len(segment) >= len(prefix) && strings.EqualFold(segment[:len(prefix)], prefix) {
			return probePattern.MatchString(name)
		}
	}
	return false
}
