package logql

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/wire"
)

// generateFormat returns a JSON or logfmt line, sometimes malformed, in which each "@" is a variable word.
func generateFormat(random *rand.Rand) string {
	selectText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	isJSON := random.IntN(2) == 0
	var fields []string
	for range random.IntN(6) {
		key := selectText("a", "b", "c", "d", "a.b", "a_b", "a_extracted", "@", `\u0061`, "", "aéb", "1a", "ab")
		value := selectText(`"@"`, "@", "@.@", "-@", `"x @ a=@"`, `{"b":@}`, `{"c":"@", "b" : {"c":@,"d":1} }`, "{}",
			`{"@":1,"":2}`, `[@,"@",{"b":"]"}]`, `"\@"`, `"\\@\"@"`, `""`, "null", "7", "@+@")
		if isJSON {
			fields = append(fields, `"`+key+`"`+selectText(":", " : ")+value)
		} else {
			fields = append(fields, key+selectText("=", "=", "=", " ")+value)
		}
	}
	format := strings.Join(fields, selectText(" ", " ", "\t ", ""))
	if isJSON {
		format = selectText("{", "{", " { ") + strings.Join(fields, selectText(",", " , ")) + selectText("}", " }\r\n")
	}
	if position := random.IntN(5*len(format) + 1); position <= len(format) {
		format = format[:position] + selectText(`"`, " ", "{", "}", ",", "=", `\`) + format[position:]
	}
	return format
}

// generateBodies returns a column of lines with one format.
func generateBodies(random *rand.Rand) block.Column {
	vocabularies := [][]string{
		{"0", "1", "25", "300"}, {"10", "25", "99"}, {"007", "123"}, {"01", "02"}, {"100", "101"}, {"a", "b", "n", "u00e9"},
		{"true", "null", "1", "1e5", "1e"}, {"1", "7"}, {"09", "10", "1234"},
	}
	column := block.Column{Name: block.ColumnBody, Type: block.String}
	literals := strings.Split(generateFormat(random), "@")
	vocabularyIndexes := random.Perm(8 * len(vocabularies))
	for range 1 + random.IntN(20) {
		text := literals[0]
		for index, literal := range literals[1:] {
			words := vocabularies[vocabularyIndexes[index]%len(vocabularies)]
			text += words[random.IntN(len(words))] + literal
		}
		column.Codes = append(column.Codes, column.Dictionary.Append([]byte(text)))
	}
	return column
}

func compileStages(t *testing.T, stages string) *pipeline {
	t.Helper()
	p, err := parseTask(task{Text: `{} | ` + stages, Entries: &entryTask{}, HasRulesOf070: true})
	if err != nil {
		t.Fatal(err)
	}
	logPipeline, err := compilePipeline(t.Context(), p.log)
	if err != nil {
		t.Fatal(err)
	}
	return logPipeline
}

func describeResult(logPipeline *pipeline, text []byte) string {
	current := line{text: string(text), demand: &logPipeline.demand}
	isKept := logPipeline.process(&current)
	set := slices.DeleteFunc(current.labels, func(label Label) bool { return label.Value == "" })
	slices.SortFunc(set, compareLabels)
	return fmt.Sprint(isKept, set)
}

func TestProjectionKeepsPipelineResults(t *testing.T) {
	for index, stages := range []string{
		`json | a != "7"`, `json | a_b > 5 or a_extracted != "1"`, `json | a_b_c != "1" or _1a != "" or __b != "" or a_ != ""`,
		`json x="a.b", y="[\"a.b\"]", z="c[1]" | x != "1" or y != "" or z != ""`,
		`logfmt | a != "7" or _1a != ""`, `logfmt --keep-empty | b > 5 or a_b != "1"`, `logfmt --strict | a != "1"`,
		`logfmt x="a.b", b | x != "1" or b != ""`, `json | logfmt | drop __error__ | label_format x=a | x != "1"`,
		`logfmt | json | line_format "{{.b}}" | a != "1"`,
	} {
		t.Run(stages, func(t *testing.T) {
			random, logPipeline := rand.New(rand.NewPCG(3, uint64(index))), compileStages(t, stages)
			view := logPipeline.newView()
			view.NeedsLengths = true
			var originalBytes, projectedBytes int
			for range 1500 {
				column := generateBodies(random)
				reader := wire.NewReader(new(logbody.Encoder).Append(nil, &column, make([]uint32, column.Len()), 1))
				bodies, err := logbody.Parse(&reader, column.Len())
				if err != nil {
					t.Fatal(err)
				}
				partColumns, err := view.AppendDecoded(nil, bodies, column.Codes, nil)
				if err != nil {
					t.Fatal(err)
				}
				memtable := view.TakeRows(&block.Block{RowCount: column.Len(), Columns: []block.Column{column}}, column.Codes)
				for row := range column.Len() {
					original := column.GetBytes(row)
					expected := fmt.Sprint(describeResult(logPipeline, original), len(original))
					for _, columns := range [][]block.Column{partColumns, memtable.Columns} {
						projected := columns[0].GetBytes(row)
						originalBytes, projectedBytes = originalBytes+len(original), projectedBytes+len(projected)
						if actual := fmt.Sprint(describeResult(logPipeline, projected), columns[1].Ints[row]); actual != expected {
							t.Fatalf("line=%q projected=%q: result=%s, expected %s", original, projected, actual, expected)
						}
					}
				}
			}
			if 3*projectedBytes > 2*originalBytes {
				t.Errorf("projected_bytes=%d is over two thirds of original_bytes=%d", projectedBytes, originalBytes)
			}
		})
	}
}

func TestOtherReadersOfTheTextPreventAProjection(t *testing.T) {
	for _, stages := range []string{
		`json != "x"`, `json | json a="b"`, `line_format "{{.a}}" | json`, `json | label_format a="{{__line__}}"`, `unpack`,
		`regexp "(?P<a>.)"`, `decolorize | logfmt`, `json | logfmt --strict`,
	} {
		if compileStages(t, stages).newView() != nil {
			t.Errorf("stages=%q have a view, expected the whole text", stages)
		}
	}
}
