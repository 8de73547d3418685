package agent

import "github.com/epochstore/epochstore/internal/cache"

const firstRejectionCacheBytes, firstRejectionEntryBytes = 4 << 20, 256

// firstRejections has the rejections of the recently spooled requests, by digest. The store keeps only the first attempt
// of a request, so a retry under other limits must repeat its response. It is safe for concurrent use.
type firstRejections struct {
	requests *cache.Cache[[16]byte, rejections]
}

type rejections struct {
	count, reportedCount int64 // See batchHeader.reportedRejections for the second.
	message              string
	bounds               recordBounds
}

func newFirstRejections() firstRejections {
	return firstRejections{cache.New[[16]byte, rejections](firstRejectionCacheBytes)}
}

// restoreRejections gives a retry the rejections of its first attempt.
func (f firstRejections) restoreRejections(request *encodedRequest) {
	if first, exists := f.requests.Get(request.header.digest); exists {
		request.result.RejectedCount, request.result.RejectedMessage = first.count, first.message
		request.header.reportedRejections, request.header.RejectionBounds = first.reportedCount, first.bounds
	}
}

func (f firstRejections) addRequest(request *encodedRequest) {
	if result := &request.result; request.header.digest != [16]byte{} {
		f.requests.Put(request.header.digest,
			rejections{result.RejectedCount, request.header.reportedRejections, result.RejectedMessage, request.header.RejectionBounds},
			int64(firstRejectionEntryBytes+len(result.RejectedMessage)))
	}
}
