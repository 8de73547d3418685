package otlp_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestLevelOfARecordPrecedesThatOfItsSubject(t *testing.T) {
	const infoNumber, errorNumber, fatalNumber = 9, 17, 21
	checkSeverityNumbers(t, map[string][2]int64{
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
	})
}

// checkSeverityNumbers compares the severity numbers that decoder versions 4 and 5 give a record with each key as its JSON fields.
// The newest version must agree with version 5.
func checkSeverityNumbers(t *testing.T, testCases map[string][2]int64) {
	t.Helper()
	for fields, expectedNumbers := range testCases {
		for index, expected := range expectedNumbers {
			if actual := decodeSeverityNumber(fields, 4+index); actual != expected {
				t.Errorf("%s: version=%d gives severity_number=%d, expected %d", fields, 4+index, actual, expected)
			}
		}
		if err := compareSeverityNumber(fields, expectedNumbers[1]); err != nil {
			t.Error(err)
		}
	}
}

func decodeSeverityNumber(fields string, version int) int64 {
	payload := mustSucceed(convertRecords(model.Logs, `{"timeUnixNano":$T,`+fields+`}`))
	rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: version})).Records.ToBlock()
	if column := rows.FindColumn(block.ColumnSeverityNumber, block.Int); column != nil {
		return column.GetRowInt(0)
	}
	return 0
}

func TestLevelsOfPinoBunyanAndSerilog(t *testing.T) {
	const infoNumber, warnNumber, errorNumber = 9, 13, 17
	const process = `{"key":"pid","value":{"intValue":"7"}},{"key":"hostname","value":{"stringValue":"a"}}`
	checkSeverityNumbers(t, map[string][2]int64{
		formatBody(`{"level":50,"time":1799570000000,"msg":"failed"}`):                                  {0, errorNumber},
		formatBody(`{"level":40,"time":"08:00:00","levelname":"ERROR"}`):                                {errorNumber, errorNumber},
		formatBody(`{"level":50,"pid":7,"hostname":"a","severity":"INFO"}`):                             {infoNumber, infoNumber},
		formatBody(`{"name":"api","hostname":"a","pid":7,"level":40,"msg":"slow","v":0}`):               {0, warnNumber},
		formatBody(`stdout F {"level":50,"time":1,"pid":7,"hostname":"a","msg":"failed"}`):              {0, errorNumber},
		formatBody(`{"@t":"2027-01-10T08:00:00Z","@m":"failed","@l":"Error","Level":"Debug"}`):          {5, errorNumber},
		`"attributes":[{"key":"level","value":{"doubleValue":50}},` + process + `]`:                     {0, errorNumber},
		`"attributes":[{"key":"@l","value":{"stringValue":"Warning"}}]`:                                 {0, warnNumber},
		`"body":{"kvlistValue":{"values":[{"key":"level","value":{"intValue":"50"}},` + process + `]}}`: {0, errorNumber},
		`"attributes":[{"key":"level","value":{"intValue":"50"}}]`:                                      {0, 0},
		formatBody(`{"level": 50, "time": 1799570000, "msg": "of another library"}`):                    {0, 0},
		formatBody(`{"level":50,"player":"a"}`):                                                         {0, 0},
		formatBody(`{"level":500,"time":1,"pid":7,"hostname":"a"}`):                                     {0, 0},
		formatBody(`{"pid":7,"hostname":"a","player":{"level":50}}`):                                    {0, 0},
		formatBody(`{"severity":"INFO","pid":7,"hostname":"a","level":50}`):                             {infoNumber, infoNumber},
	})
}

// compareSeverityNumber returns an error unless a log record with the JSON fields gets the severity number expected.
func compareSeverityNumber(fields string, expected int64) error {
	if actual := decodeSeverityNumber(fields, otlp.Version); actual != expected {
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

func TestAnUppercaseWordOfASentenceIsNoLevel(t *testing.T) {
	const infoNumber, errorNumber, fatalNumber = 9, 17, 21
	checkSeverityNumbers(t, map[string][2]int64{
		formatBody("sent SMS alert to customer"):                              {0, 0},
		formatBody("sent SMS ALERT to customer"):                              {fatalNumber, 0},
		formatBody("order 123 set to ERROR state"):                            {errorNumber, 0},
		formatBody("2027-01-10 08:00:00 UTC MainThread billing ERROR failed"): {errorNumber, errorNumber},
		formatBody("10 Jan 2027 12:00 billing ERROR no route"):                {errorNumber, errorNumber},
		formatBody("sent SMS ALERT level=info"):                               {fatalNumber, infoNumber},
		formatBody("billing ERROR no route"):                                  {errorNumber, errorNumber},
		formatBody("Sun Jan 10 08:00:00 host billing ERROR no route"):         {errorNumber, errorNumber},
		formatBody("Jan 10 08:00:00 host billing[7]: ERROR no route"):         {errorNumber, errorNumber},
		formatBody("08:00:00 UTC - billing - MainThread - ERROR - failed"):    {errorNumber, errorNumber},
		formatBody("08:00:00 UTC admin shop ERROR:  no such table"):           {errorNumber, errorNumber},
		formatBody("[pool worker thread] ERROR no route"):                     {errorNumber, errorNumber},
	})
}

func TestKnownBugAnUppercaseWordAmongTheFirstOfAMessageIsItsLevel(t *testing.T) {
	for _, body := range []string{"sent ALERT to customer", "2027-01-10 08:00:00 sent SMS ALERT to customer"} {
		knownbugtest.ExpectFailure(t, "investigation_level_word_in_message", compareSeverityNumber(formatBody(body), 0))
	}
	knownbugtest.ExpectFailure(t, "investigation_level_word_in_message", compareSeverityNumber(formatBody("MainThread billing ERROR failed"), 17))
}

func TestLevelsOfCommonLoggers(t *testing.T) {
	const debug, info, warn, failure, fatal = 5, 9, 13, 17, 21
	const pino = `"time":1,"pid":1,"hostname":"h"`
	for fields, expectedNumbers := range map[string][2]int64{ // Those of decoder versions 5 and 6.
		formatBody(`{"level":30,` + pino + `,"alert":{"severity":"critical"}}`): {fatal, info},
		formatBody(`{"level":50,` + pino + `,"config":{"logLevel":"info"}}`):    {info, failure},
		formatBody(`{"level":50,"time":1,"config":{"level":"info"}}`):           {info, failure},
		formatBody(`stdout F {"level":50,` + pino + `,"a":{"level":"info"}}`):   {info, failure},
		formatBody(`{"level" : "ERROR"}`):                                       {0, failure},
		formatBody("{\n\t\"level\"\t:\n\t\"warn\"\n}"):                          {0, warn},
		formatBody(`{"level" : 50, "pid" : 1, "hostname" : "h"}`):               {0, failure},
		formatBody(`{"tags":["level" , "error"]}`):                              {0, 0},
		formatBody("fail: Shop.Orders[0] not recorded"):                         {0, failure},
		formatBody("12:00:00 fail: Shop.Orders[0] not recorded"):                {0, failure},
		formatBody("2027-01-10T08:00:00Z error: no route"):                      {0, failure},
		formatBody("FATA[0000] no route"):                                       {0, fatal},
		formatBody("DEBU[0000] routed"):                                         {0, debug},
		formatBody("08:00:00 WARNI [shop] slow"):                                {0, warn},
		formatBody("2027-01-10 08:00:00 [error    ] no route"):                  {0, failure},
		formatBody("[2027/01/10 08:00:00] [ warn] slow"):                        {0, warn},
		formatBody("[Sun Jan 10 08:00:00 2027] [core:error] [pid 7] no file"):   {0, failure},
		formatBody("2027-01-10 08:00:00.1|Error|Shop|no route"):                 {0, failure},
		formatBody("2027.01.10 08:00:00 [ 7 ] {} <Error> Shop: no table"):       {0, failure},
		formatBody("<3>Shop.Orders[0] not recorded"):                            {0, failure},
		formatBody("<134>Jan 10 08:00:00 host shop: charged"):                   {0, info},
		`"severityText":"fail"`:                                                 {0, failure},
		`"attributes":[{"key":"level","value":{"stringValue":"fail"}}]`:         {0, failure},
		formatBody("<500> responses"):                                           {0, 0},
		formatBody("--- FAIL: TestCharge"):                                      {0, 0},
		formatBody("08:00:00 retries may fail: 3 left"):                         {0, 0},
		formatBody("0 error: none"):                                             {0, 0},
		formatBody("got Result<Error> from cache"):                              {0, 0},
	} {
		for index, expected := range expectedNumbers {
			if actual := decodeSeverityNumber(fields, 5+index); actual != expected {
				t.Errorf("%s: version=%d gives severity_number=%d, expected %d", fields, 5+index, actual, expected)
			}
		}
	}
}
