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
	formatBody := func(text string) string { return `"body":{"stringValue":` + strconv.Quote(text) + `}` }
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

func TestKnownBugTheFirstOfTwoLevelKeysCounts(t *testing.T) {
	const infoNumber = 9
	body := strconv.Quote(`{"severity":"CRITICAL","level":"info"}`)
	payload := mustSucceed(convertRecords(model.Logs, `{"timeUnixNano":$T,"body":{"stringValue":`+body+`}}`))
	rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: 5})).Records.ToBlock()
	var err error
	if actual := rows.FindColumn(block.ColumnSeverityNumber, block.Int).GetRowInt(0); actual != infoNumber {
		err = fmt.Errorf("severity_number=%d, expected %d", actual, infoNumber)
	}
	knownbugtest.ExpectFailure(t, "investigation_two_level_fields", err)
}
