package ingest

import "github.com/epochstore/epochstore/internal/cache"

const (
	sourceHintCacheBytes, sourceHintOverheadBytes = 8 << 20, 200
	// minSourceRepeatCount keeps a connection that a proxy shares among hosts from having a prediction.
	minSourceRepeatCount = 4
)

// sourceHints predicts that an anonymous batch has the source of the last ones on its connection, so that only the
// leader decompresses it. A wrong prediction costs a second delivery, and never changes the source. It is safe for
// concurrent use.
type sourceHints struct {
	hints *cache.Cache[connectionKey, sourceHint]
}

type connectionKey struct{ tenant, remoteAddress string }

type sourceHint struct {
	source      string
	repeatCount int
}

func newSourceHints() sourceHints {
	return sourceHints{cache.New[connectionKey, sourceHint](sourceHintCacheBytes)}
}

func getConnectionKey(request *Request) connectionKey {
	return connectionKey{request.Tenant, request.RemoteAddress}
}

// recordSource counts the source that was derived from the payload of batch.
func (h sourceHints) recordSource(request *Request, batch *routedBatch) {
	key, source := getConnectionKey(request), batch.Metadata.Stream.Source
	if batch.Metadata.IsShared || source == unnamedSource {
		h.hints.Remove(key)
		return
	}
	hint, _ := h.hints.Get(key)
	if hint.source != source {
		hint = sourceHint{source: source}
	}
	hint.repeatCount++
	h.hints.Put(key, hint, int64(sourceHintOverheadBytes+len(key.tenant)+len(source)))
}

func (h sourceHints) removeSource(request *Request) { h.hints.Remove(getConnectionKey(request)) }

// predictSource sets the source of batch if its connection has a prediction, and reports whether it did.
func (h sourceHints) predictSource(request *Request, batch *routedBatch) bool {
	hint, _ := h.hints.Get(getConnectionKey(request))
	if hint.repeatCount < minSourceRepeatCount {
		return false
	}
	batch.Metadata.Stream.Source = hint.source
	return true
}
