package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// batchIDForm is how a sender identifies its batches.
type batchIDForm int

const (
	formSequence batchIDForm = iota
	formOpaqueID
	formPayloadHash
	formCount
)

// maximumConflictAge is half of the time for which a reused X-Batch-Id must get 409.
const maximumConflictAge = 5 * time.Minute

type stream struct {
	name, source, service, signal string
	form                          batchIDForm
	usesJSON                      bool
	// lag is the age of the records when they are sent.
	lag time.Duration
	// releaseTime, if set, is when the source starts to run a version that fails half of its requests.
	releaseTime int64
	lastBatch   batch

	mutex        sync.Mutex
	acknowledged []acknowledgement
}

type acknowledgement struct {
	batch       batch
	commitToken string
}

func (s *stream) listAcknowledged() []acknowledgement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acknowledged
}

func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// generateBatch records and returns the next batch of target. One in 20 is a heartbeat, where an ID permits it.
func (w *workload) generateBatch(target *stream) batch {
	previous, now := target.lastBatch, w.getTime()
	recordCount := 1 + rand.Int64N(int64(w.maximumRecords))
	if target.form != formPayloadHash && previous.Index > 0 && rand.IntN(20) == 0 {
		recordCount = 0
	}
	const millisecond = int64(time.Millisecond)
	target.lastBatch = batch{
		Stream: target.name, Service: target.service, Index: previous.Index + 1,
		RecordCount: recordCount, LastSerial: previous.LastSerial + recordCount,
		Watermark: max((now-int64(target.lag))/millisecond*millisecond,
			previous.Watermark+(recordCount+1)*millisecond),
		IsDeclared: target.form != formPayloadHash,
	}
	w.history.appendEvent(&event{Kind: kindBatch, Start: now, End: now, Batch: target.lastBatch})
	return target.lastBatch
}

// buildWrite compresses at random, because a batch's identity is that of its decompressed payload.
func (s *stream) buildWrite(kind string, describedBatch batch) request {
	header := map[string]string{"X-Source-Id": s.source}
	if !s.usesJSON {
		header["Content-Type"] = protobufContentType
	}
	if describedBatch.IsDeclared {
		header["X-Watermark"] = formatTime(describedBatch.Watermark)
	}
	switch s.form {
	case formSequence:
		header["X-Source-Session"], header["X-Batch-Sequence"] = "a1", strconv.FormatInt(describedBatch.Index, 10)
	case formOpaqueID:
		header["X-Batch-Id"] = getTraceID(describedBatch).String()
	}
	if rand.IntN(3) == 0 {
		header["Content-Encoding"] = pickRandom([]string{"gzip", "zstd"})
	}
	return request{
		event:  event{Kind: kind, Batch: batch{Stream: s.name, Index: describedBatch.Index}},
		method: http.MethodPost, path: "/v1/" + s.signal, header: header, body: s.encodePayload(describedBatch),
		parse: func(historyEvent *event, header http.Header, body []byte) error {
			historyEvent.BatchStatus, historyEvent.Sequence = header.Get("X-Batch-Status"),
				parseInteger(header.Get("X-Batch-Sequence"))
			commitToken := header.Get("X-Commit-Token")
			if commitToken == "" {
				return errors.New("the acknowledgement lacks X-Commit-Token")
			}
			if len(body) > len(`{"partialSuccess":{}}`) {
				return fmt.Errorf("a valid batch got response=%q", body)
			}
			if kind == kindWrite {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.acknowledged = append(s.acknowledged, acknowledgement{describedBatch, commitToken})
			}
			return nil
		},
	}
}

// runWriter sends the batches of target until the load ends. It then retries the first and the last.
func (w *workload) runWriter(target *stream) {
	for time.Now().Before(w.loadDeadline) {
		pending := []batch{w.generateBatch(target)}
		switch choice := rand.IntN(10); {
		case choice == 0: // The same batch goes to two nodes at once.
			pending = append(pending, pending[0])
		case choice == 1 && target.form == formSequence: // Two batches arrive in either order.
			pending = append(pending, w.generateBatch(target))
		}
		var attempts sync.WaitGroup
		for _, describedBatch := range pending {
			attempts.Go(func() { w.sendWithRetries(target.buildWrite(kindWrite, describedBatch)) })
		}
		attempts.Wait()
		if rand.IntN(8) == 0 {
			w.resendOldBatch(target)
		}
		time.Sleep(w.batchInterval/2 + rand.N(w.batchInterval))
	}
	if acknowledgements := target.listAcknowledged(); len(acknowledgements) > 0 {
		w.sendWithRetries(target.buildWrite(kindWrite, acknowledgements[0].batch))
		w.sendWithRetries(target.buildWrite(kindWrite, target.lastBatch))
	}
}

// resendOldBatch repeats an acknowledged batch of any age, exactly or with one more record.
func (w *workload) resendOldBatch(target *stream) {
	acknowledgements := target.listAcknowledged()
	if len(acknowledgements) == 0 {
		return
	}
	describedBatch, kind := pickRandom(acknowledgements).batch, kindWrite
	age := time.Duration(w.getTime()-describedBatch.Watermark) - target.lag
	if rand.IntN(3) == 0 && (target.form == formSequence || target.form == formOpaqueID && age < maximumConflictAge) {
		describedBatch.RecordCount++
		kind = kindConflict
	}
	w.send(target.buildWrite(kind, describedBatch))
}
