package shard

import "strings"

// IsSharedSource reports whether source is a result of SelectSharedSource. Such sources hold arbitrary batches of the
// same senders, so they do not identify a time series.
func IsSharedSource(source string) bool { return strings.HasPrefix(source, sharedSourcePrefix) }
