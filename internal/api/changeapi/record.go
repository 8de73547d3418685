package changeapi

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	maxRecordBytes = 32 << 10
	// maxClockSkew is how far the time of a change can be ahead.
	maxClockSkew = 5 * time.Minute
)

// changeText is a client.ChangeRequest as a client writes it.
type changeText struct {
	client.ChangeRequest
	Time       model.TimeText        `json:"time"`
	ID         scalarText            `json:"id"`
	Attributes map[string]scalarText `json:"attributes"`
}

// scalarText is a JSON string, number or boolean, such as the number of a build.
type scalarText string

// UnmarshalJSON implements json.Unmarshaler.
func (s *scalarText) UnmarshalJSON(data []byte) error {
	value := gjson.ParseBytes(data)
	if *s = scalarText(value.String()); value.Type == gjson.Number {
		*s = scalarText(value.Raw)
	} else if value.Type == gjson.JSON {
		return fmt.Errorf("value=%.40s is neither a string, a number nor a boolean", data)
	}
	return nil
}

// parseKind accepts semconv.ChangeKinds and otherKinds, in any case.
func parseKind(text string, otherKinds ...semconv.ChangeKind) (semconv.ChangeKind, error) {
	kind, kinds := semconv.ChangeKind(strings.ToLower(strings.TrimSpace(text))), slices.Concat(semconv.ChangeKinds, otherKinds)
	if !slices.Contains(kinds, kind) {
		return "", model.Errorf(model.CodeInvalidArgument, "kind=%.40q is not one of %v", text, kinds)
	}
	return kind, nil
}

func (h handlers) recordChange(writer http.ResponseWriter, request *http.Request) error {
	ticket, err := h.ingester.Admit(request.Context(), api.GetTenant(request), model.Logs, maxRecordBytes)
	if err != nil {
		return err
	}
	defer ticket.Release()
	var change changeText
	if err := api.DecodeJSON(request, &change); err != nil {
		return err
	}
	now := model.Time(h.router.GetTime().UnixNano())
	changeTime, err := change.Time.Resolve(now, now)
	if err != nil {
		return err
	}
	if changeTime <= 0 || changeTime > now+model.Time(maxClockSkew) {
		return model.Errorf(model.CodeInvalidArgument, "time=%s is not between 1970 and now=%s", changeTime, now)
	}
	payload, err := change.encodeRecord(changeTime)
	if err != nil {
		return err
	}
	// Coverage waits for no further record of a closed source.
	result, err := h.ingester.Write(request.Context(), ingest.Request{
		Tenant: api.GetTenant(request), Signal: model.Logs, Format: otlp.FormatOTLP, Body: payload, Closed: true,
		RemoteAddress: request.RemoteAddr, BatchID: getBatchID(changeTime),
	})
	if err != nil {
		return err
	}
	if result.RejectedCount > 0 {
		return model.Errorf(model.CodeInvalidArgument, "the change was not stored: %s", result.RejectedMessage)
	}
	return api.WriteJSON(writer, http.StatusOK, client.ChangeReceipt{
		Time: changeTime.UTC(), IsDuplicate: result.Duplicate, CommitToken: model.FormatCommitToken(result.Position),
	})
}

// getBatchID makes equal changes one batch. A time finer than a millisecond does that by itself, and an ID would change
// the key that earlier releases have stored for it.
func getBatchID(changeTime model.Time) string {
	if changeTime%model.Time(time.Millisecond) != 0 {
		return ""
	}
	return "change"
}

// encodeRecord returns the OTLP request of c. Equal changes have equal bytes, so that a retry is a duplicate.
func (c *changeText) encodeRecord(changeTime model.Time) ([]byte, error) {
	kind, err := parseKind(c.Kind)
	if err != nil {
		return nil, err
	}
	id, logs := strings.TrimSpace(string(c.ID)), plog.NewLogs()
	if id == "" && strings.TrimSpace(c.Summary) == "" {
		return nil, model.Errorf(model.CodeInvalidArgument, "a change needs an id or a summary")
	}
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr(semconv.ServiceName, semconv.ChangeService)
	resource.Resource().Attributes().PutStr(semconv.HostName, semconv.ChangeService)
	record := resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.Timestamp(changeTime))
	record.SetSeverityNumber(plog.SeverityNumberInfo)
	record.Body().SetStr(cmp.Or(c.Summary, string(kind)+" "+id))
	for _, key := range slices.Sorted(maps.Keys(c.Attributes)) {
		if key == "" || semconv.IsChangeKey(key) {
			return nil, model.Errorf(model.CodeInvalidArgument, "attributes has key=%q, which is empty or reserved", key)
		}
		record.Attributes().PutStr(key, string(c.Attributes[key]))
	}
	if record.Attributes().PutStr(semconv.ChangeKindKey, string(kind)); id != "" {
		record.Attributes().PutStr(semconv.ChangeIDKey, id)
	}
	if err := cmp.Or(putNames(record.Attributes(), semconv.ChangeServicesKey, c.Services),
		putNames(record.Attributes(), semconv.ChangeHostsKey, c.Hosts)); err != nil {
		return nil, err
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if len(payload) > maxRecordBytes {
		return nil, model.Errorf(model.CodeTooLarge, "the change has size_bytes=%d, above limit_bytes=%d",
			len(payload), maxRecordBytes)
	}
	return payload, err
}

func putNames(attributes pcommon.Map, key string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	values := attributes.PutEmptySlice(key)
	for index, name := range names {
		if name = strings.TrimSpace(name); name == "" {
			return model.Errorf(model.CodeInvalidArgument, "%s[%d] is empty", strings.TrimPrefix(key, "change."), index)
		}
		values.AppendEmpty().SetStr(name)
	}
	return nil
}
