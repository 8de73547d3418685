package shard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

// modelBatch has log records with distinct values of the attribute "record".
type modelBatch struct {
	Metadata
	payload []byte
	records []int64 // Those with a valid time.
	// untimedRecord is the value of a record without a time, or zero. invalidCount counts those of a far future.
	untimedRecord, invalidCount int64
	// wasRejected is set once a response has reported a rejection. A retry can repeat that.
	wasRejected bool
	wasSent     bool
	// hadNoRows is set if the limits have rejected all records of an attempt, so that no loss has its times.
	hadNoRows bool
}

// resendModel checks each response against the records that the parts and the log have before and after it.
type resendModel struct {
	*fakeCluster
	t       *testing.T
	random  *rand.Rand
	objects *objstore.Client
	store   checkingStore
	events  []string

	clusterCount uint64
	backup       *modelBackup
	batches      []*modelBatch
	sequence     uint64
	sendCount    int64
	canLackKeys  bool // An index has been given up.
	// canReject is set once keys and rows have been removed separately, so that a record can be uncertain.
	canReject bool
	// needsIndex has the records without a time that only the newest index of their batch can identify.
	needsIndex map[int64]bool
	// formerLocations has those of the abandoned and the damaged parts, which can return.
	formerLocations map[model.PartID][]catalog.Location

	masker        *redact.Masker
	limits        otlp.Limits
	changesLimits bool
}

func (m *resendModel) requireSuccess(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("%v after %s", err, strings.Join(m.events, ", "))
	}
}

func (m *resendModel) selectMasker() *redact.Masker {
	rules := [][]redact.Rule{{{Luhn: true}}, {{Attribute: "user"}}, {{Pattern: `ann\d+`}, {Attribute: "amount"}}}
	masker, err := redact.Compile(rules[m.random.IntN(len(rules))], make([]byte, len(redact.NewKey())))
	m.requireSuccess(err)
	return masker
}

// addBatch sends a batch whose records span up to three time windows, and overlap those of earlier batches.
func (m *resendModel) addBatch() {
	number := len(m.batches)
	batch, logs := &modelBatch{Metadata: Metadata{Stream: testStream, DeliveryID: m.random.Uint64()}}, plog.NewLogs()
	switch batch.Stream.Source = []string{"numbered", "with-id", "plain"}[m.random.IntN(3)]; batch.Stream.Source {
	case "numbered":
		m.sequence++
		batch.Sequence = m.sequence
	case "with-id":
		batch.BatchID = fmt.Sprint(number)
	}
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	resource.Resource().Attributes().PutStr("user", "ann1")
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for index := range 1 + m.random.IntN(5) {
		record, id := records.AppendEmpty(), int64(10*number+index)
		record.SetTimestamp(pcommon.Timestamp(testStartTime + int64(number+m.random.IntN(12))*int64(time.Second) + 1))
		record.Body().SetStr(fmt.Sprintf(`{"user":"ann%d","card":4111111111111111,"step":%d}`, index, id))
		record.Attributes().PutInt("record", id)
		if m.random.IntN(3) == 0 {
			record.Attributes().PutInt("amount", id)
			record.Attributes().PutStr("ann2", "a key that a rule masks")
		}
		batch.records = append(batch.records, id)
	}
	switch m.random.IntN(6) {
	case 0:
		records.AppendEmpty().SetTimestamp(pcommon.Timestamp(testStartTime + int64(9*model.Day)))
		batch.invalidCount = 1
	case 1:
		if !m.changesLimits {
			batch.untimedRecord = int64(10*number + 9)
			records.AppendEmpty().Attributes().PutInt("record", batch.untimedRecord)
		}
	}
	var err error
	batch.payload, err = new(plog.ProtoMarshaler).MarshalLogs(logs)
	m.requireSuccess(err)
	m.batches = append(m.batches, batch)
	m.sendAndVerify(batch)
}

// countRecords returns how often a read would return each record.
func (m *resendModel) countRecords() map[int64]int {
	var blocks []*block.Block
	for _, entry := range m.leader.state.ListParts(m.hasIntactRows) {
		if entry.IsLive() {
			blocks = append(blocks, m.readBlocks(entry)...)
		}
	}
	unflushed := model.LogRange{After: getFlushedIndex(m.leader, 0), Through: uint64(len(m.log))}
	ranges, err := m.leader.replica.manager.ReadLog(m.t.Context(), unflushed, testTenant, model.Logs)
	m.requireSuccess(err)
	for _, rows := range ranges {
		blocks = append(blocks, rows.Block.Slice(rows.FirstRow, rows.EndRow))
	}
	counts := map[int64]int{}
	for _, rows := range blocks {
		for row := range rows.RowCount {
			value, _ := rows.FindValue(block.AttributePrefix+"record", row)
			counts[value.Int]++
		}
	}
	return counts
}

func (m *resendModel) sendAndVerify(source *modelBatch) {
	before := m.countRecords()
	payload := Payload{Body: source.payload, SentDigest: ComputeDigest(source.payload), Options: otlp.Options{
		ReceiveTime: testStartTime + int64(time.Hour) + m.sendCount, MaxTime: testStartTime + int64(maxIndexTimeLead),
		Limits: m.limits,
	}}
	m.sendCount++
	payload.Body, _ = m.masker.MaskPayload(otlp.FormatOTLP, model.Logs, source.payload)
	batch, err := DecodeBatch(&source.Metadata, payload, payload.Body)
	m.requireSuccess(err)
	receipt, err := m.leader.replica.manager.Append(m.t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
	if err != nil && m.resolveError(source, err) {
		m.sendAndVerify(source)
		return
	}
	if source.hadNoRows && model.HasCode(err, model.CodeConflict) { // A recovery has deleted its key.
		return
	}
	m.requireSuccess(err)
	source.hadNoRows = source.hadNoRows || batch.Counts.RecordCount == 0
	after, addedCount, missingCount, maxCount := m.countRecords(), 0, int64(0), 0
	for _, id := range source.records {
		if addedCount, maxCount = addedCount+after[id]-before[id], max(maxCount, after[id]); after[id] == 0 {
			missingCount++
		}
	}
	rejectedCount, violation := batch.Counts.RejectedCount-source.invalidCount, ""
	if id := source.untimedRecord; id != 0 {
		hasTimedRecord := slices.ContainsFunc(source.records, func(record int64) bool { return before[record] > 0 })
		if after[id] > before[id] && source.wasSent && (before[id] == 0 || !hasTimedRecord) {
			m.needsIndex[id] = true
		}
		addedCount, maxCount = addedCount+after[id]-before[id], max(maxCount, m.limitCount(id, after[id]))
		if after[id] == 0 {
			missingCount++
		}
		if after[id] == before[id] && rejectedCount == 1 && missingCount == 1-int64(min(after[id], 1)) {
			rejectedCount, missingCount = 0, 0 // The store need not find it, if it reports that.
		}
	}
	switch {
	case maxCount > 1:
		violation = "a record is stored twice"
	case missingCount > rejectedCount:
		violation = "an acknowledged record is missing"
	case receipt.IsDuplicate && addedCount > 0, !receipt.IsDuplicate && addedCount == 0 && rejectedCount == 0:
		violation = "the status is wrong"
	case rejectedCount > 0 && m.limits == otlp.Limits{} && !source.wasRejected && !m.canReject:
		violation = "a valid record is rejected"
	}
	source.wasSent = true
	if source.wasRejected = source.wasRejected || rejectedCount > 0; violation != "" {
		m.t.Fatalf("%s: metadata=%+v records=%v receipt=%+v rejected_count=%d before=%v after=%v\nevents: %s", violation,
			source.Metadata, source.records, receipt, rejectedCount, before, after, strings.Join(m.events, ", "))
	}
}

// limitCount applies the documented limit for records without a time.
func (m *resendModel) limitCount(id int64, count int) int {
	if m.needsIndex[id] && m.canLackKeys {
		return min(count, 1)
	}
	return count
}

// resolveError reports whether a sender or an operator can remove the cause of err, and does so.
func (m *resendModel) resolveError(source *modelBatch, err error) bool {
	refusal, _ := errors.AsType[*model.Error](err)
	if refusal == nil || refusal.Code != model.CodeUnavailable {
		return false
	}
	for _, batch := range m.batches {
		if batch.Stream == source.Stream && batch.Sequence != 0 && batch.Sequence == refusal.ExpectedSequence {
			m.sendAndVerify(batch)
			stream := m.leader.replica.table.Streams[batch.Stream]
			return stream != nil && stream.Sequence >= batch.Sequence
		}
	}
	return strings.Contains(refusal.Message, "its rows can be in part=") && m.resolveRefusal()
}

func (m *resendModel) resendAll() {
	for _, batch := range m.batches {
		m.sendAndVerify(batch)
	}
}

func (m *resendModel) resendOne() { m.sendAndVerify(m.batches[m.random.IntN(len(m.batches))]) }

func (m *resendModel) changeRules() {
	m.masker = []*redact.Masker{nil, m.selectMasker()}[m.random.IntN(2)]
}

func (m *resendModel) changeLimits() {
	m.limits.MaxAttributeCount = 2 - m.limits.MaxAttributeCount
}

func TestResendsStoreEachRecordOnce(t *testing.T) {
	const seedCount, eventCount = 150, 50
	seeds := []uint64{433, 542, 605, 858, 965, 1253, 2197, 2917} // Each has found a bug.
	for seed := range uint64(seedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &resendModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), changesLimits: seed%2 == 1}
			m.needsIndex = map[int64]bool{}
			simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
			m.requireSuccess(err)
			server := httptest.NewServer(simulator)
			t.Cleanup(server.Close)
			m.objects, err = objstore.New(objstore.Options{URL: server.URL + "/telemetry", RetryTimeout: time.Second})
			m.requireSuccess(err)
			m.startCluster()
			type event struct {
				name   string
				weight int
				run    func()
			}
			// With every third seed, keys and rows are lost only together, so that no valid record may be rejected.
			separatingWeight := int(min(seed%3, 1))
			var events []event
			for _, kind := range []event{
				{"send", 8, m.addBatch}, {"resend", 5, m.resendOne}, {"resend all", 2, m.resendAll}, {"flush", 3, m.flush},
				{"release", 3, func() { m.flushAndRelease(t) }}, {"restart", 1, m.restartLeader}, {"merge", 3, m.merge},
				{"rules", 2, m.changeRules}, {"erase", 1, m.erase}, {"limits", int(seed % 2), m.changeLimits},
				{"lose flushes", 2, m.loseFlushes}, {"lose log", 1, m.loseShardLog},
				{"backup", 2, m.writeBackup}, {"restore", 2, m.restore},
				{"expire", separatingWeight, m.expire}, {"recover", 2 * separatingWeight, m.recoverCluster},
				{"abandon", separatingWeight, m.abandonData}, {"damage", separatingWeight, m.damageObject},
				{"lose objects", separatingWeight, func() { m.damageObject(); m.acceptLostObjects() }},
				{"return", separatingWeight, m.returnParts},
			} {
				for range kind.weight {
					events = append(events, kind)
				}
			}
			m.addBatch()
			for range eventCount {
				next := events[m.random.IntN(len(events))]
				m.events = append(m.events, next.name)
				next.run()
			}
			m.resendAll()
			m.returnParts()
		})
	}
}
