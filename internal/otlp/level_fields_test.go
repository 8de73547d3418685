package otlp_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestLevelOfARecordPrecedesThatOfItsSubject(t *testing.T) {
	const infoNumber, errorNumber, fatalNumber = 9, 17, 21
	for fields, expectedNumbers := range map[string][2]int64{ // For decoder versions 4 and 5.
		formatBody(`{"alert":{"level":"critical"},"level":"info"}`):       {fatalNumber, infoNumber},
		formatBody(`{"msg":"}","alert":{"level":"crit"},"level":"info"}`): {fatalNumber, infoNumber},
		formatBody(`12:00 {"alert":{"level":"crit"},"level":"info"}`):     {fatalNumber, infoNumber},
		formatBody(`{"log":{"level":"info"},"severity":"critical"}`):      {infoNumber, infoNumber},
		formatBody(`app: {"level":"info"} severity=critical`):             {infoNumber, infoNumber},
		formatBody(`{"severity":"ERROR","level":"debug"}`):                {errorNumber, errorNumber},
		formatBody(`severity=error msg=cannot set level=debug`):           {errorNumber, errorNumber},
		formatBody(`{"log":{"level":"error"},"message":"failed"}`):        {errorNumber, errorNumber},
		formatBody(`{"level":"premium","severity":"ERROR"}`):              {errorNumber, errorNumber},
		formatBody(`{"level":"error","level":"info"}`):                    {errorNumber, errorNumber},
	} {
		payload := mustSucceed(convertRecords(model.Logs, `{"timeUnixNano":$T,`+fields+`}`))
		for index, expected := range expectedNumbers {
			rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: 4 + index})).Records.ToBlock()
			if actual := rows.FindColumn(block.ColumnSeverityNumber, block.Int).GetRowInt(0); actual != expected {
				t.Errorf("%s: version=%d gives severity_number=%d, expected %d", fields, 4+index, actual, expected)
			}
		}
	}
}

func TestKnownBugLevelsOfPinoAndSerilogAreUnknown(t *testing.T) {
	for _, body := range []string{`{"level":50,"time":1799570000000,"msg":"failed"}`, `{"@t":"2027-01-10T08:00:00Z","@l":"Error","@m":"failed"}`} {
		payload := mustSucceed(convertRecords(model.Logs, `{"timeUnixNano":$T,"body":{"stringValue":`+strconv.Quote(body)+`}}`))
		rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs})).Records.ToBlock()
		var violation error
		if number := rows.FindColumn(block.ColumnSeverityNumber, block.Int).GetRowInt(0); number != semconv.LevelError.GetNumber() {
			violation = fmt.Errorf("body=%s gives severity_number=%d", body, number)
		}
		knownbugtest.ExpectFailure(t, "investigation_unknown_level_fields", violation)
	}
}

// compareSeverityNumber returns an error unless a log record with the JSON fields gets the severity number expected.
func compareSeverityNumber(fields string, expected int64) error {
	payload := mustSucceed(convertRecords(model.Logs, `{"timeUnixNano":$T,`+fields+`}`))
	rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: 5})).Records.ToBlock()
	var actual int64
	if column := rows.FindColumn(block.ColumnSeverityNumber, block.Int); column != nil {
		actual = column.GetRowInt(0)
	}
	if actual != expected {
		return fmt.Errorf("%s: severity_number=%d, expected %d", fields, actual, expected)
	}
	return nil
}

func formatBody(text string) string { return `"body":{"stringValue":` + strconv.Quote(text) + `}` }

func TestKnownBugTheFirstOfTwoLevelKeysCounts(t *testing.T) {
	const levelFields = `[{"key":"severity","value":{"stringValue":"critical"}},{"key":"level","value":{"stringValue":"info"}}]`
	const infoNumber, errorNumber = 9, 17
	for fields, expected := range map[string]int64{
		formatBody(`{"severity":"CRITICAL","level":"info"}`):          infoNumber,
		formatBody(`{"rules":[{"level":"info"}],"severity":"ERROR"}`): errorNumber,
		formatBody(`msg="ticket saved" severity=critical level=info`): infoNumber,
		`"attributes":` + levelFields:                                 infoNumber,
		`"body":{"kvlistValue":{"values":` + levelFields + `}}`:       infoNumber,
	} {
		knownbugtest.ExpectFailure(t, "investigation_two_level_fields", compareSeverityNumber(fields, expected))
	}
}

func TestKnownBugAnUppercaseWordOfAMessageIsItsLevel(t *testing.T) {
	if err := compareSeverityNumber(formatBody("sent SMS alert to customer"), 0); err != nil {
		t.Error(err)
	}
	knownbugtest.ExpectFailure(t, "investigation_level_word_in_message", compareSeverityNumber(formatBody("sent SMS ALERT to customer"), 0))
}
