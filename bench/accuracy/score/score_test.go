package score

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
)

func TestGradeAnswer(t *testing.T) {
	release := Expected{Locations: []string{"ledger"}, Kinds: []string{"release"}, Values: []string{"2.0"}}
	push := Expected{Locations: []string{"ledger"}, Triggers: []string{"r17"}}
	node := Expected{Locations: []string{"node-3"}}
	const releaseFields = `"service":"ledger","kind":"release","attributes":{"service.version":"2.0"}`
	const nodeCause = `{"service":"fraud","attributes":{"k8s.node.name":"node-3"}}`
	fault, ambiguous := Label{Causes: []Expected{release}}, Label{Causes: []Expected{release, node}, IsAmbiguous: true}
	for _, testCase := range []struct {
		name                  string
		label                 Label
		causes                string
		expectedFailures      []Measure
		expectedSpuriousCount int
	}{
		{"right cause", fault, `{` + releaseFields + `}`, nil, 0},
		{"spurious cause", fault, `{` + releaseFields + `},` + nodeCause, nil, 1},
		{"second rank", fault, nodeCause + `,{` + releaseFields + `}`, []Measure{Top1, Mechanism}, 0},
		{"wrong kind", fault, `{"service":"ledger","kind":"host"}`, []Measure{Mechanism}, 0},
		{"no cause", fault, ``, []Measure{Top1, Top3, Mechanism}, 0},
		{"two faults", Label{Causes: []Expected{release, node}}, nodeCause + `,{` + releaseFields + `}`, nil, 0},
		{"trigger", Label{Causes: []Expected{push}}, `{"service":"ledger","chain":[{"summary":"loaded r17"}]}`, nil, 0},
		{"trigger in events", Label{Causes: []Expected{push}}, `{"service":"ledger","events":["r17"]}`, []Measure{Mechanism}, 0},
		{"trigger in evidence", Label{Causes: []Expected{push}}, `{"service":"ledger","evidence":["r17"]}`, []Measure{Mechanism}, 0},
		{"healthy", Label{}, nodeCause, []Measure{FalseCause}, 0},
		{"doubt", ambiguous, `{` + releaseFields + `,"score":0.9,"probability":0.6,"alternatives":[` + nodeCause + `]}`, nil, 0},
		{"confident score", ambiguous, `{` + releaseFields + `,"score":0.9},` + nodeCause, []Measure{Doubt}, 0},
		{"missing alternative", ambiguous, `{` + releaseFields + `,"probability":0.6}`, []Measure{Doubt}, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var answer Answer
			if err := json.Unmarshal([]byte(`{"causes":[`+testCase.causes+`]}`), &answer); err != nil {
				t.Fatal(err)
			}
			grade := testCase.label.GradeAnswer(answer)
			if !slices.Equal(grade.ListFailures(), testCase.expectedFailures) || grade.SpuriousCount != testCase.expectedSpuriousCount {
				t.Errorf("grade=%+v, expected failures=%q and spurious_count=%d", grade, testCase.expectedFailures,
					testCase.expectedSpuriousCount)
			}
		})
	}
}

func TestStatisticsMatchReferenceValues(t *testing.T) {
	low, high := Rate{81, 263}.computeInterval()
	for _, testCase := range []struct {
		name             string
		actual, expected float64
	}{
		{"Wilson lower bound", low, 0.2553},
		{"Wilson upper bound", high, 0.3662},
		{"McNemar", computeMcNemar(1, 9), 22.0 / 1024},
		{"McNemar without discordant pairs", computeMcNemar(0, 0), 1},
	} {
		if math.Abs(testCase.actual-testCase.expected) > 1e-4 {
			t.Errorf("%s: actual=%g, expected %g", testCase.name, testCase.actual, testCase.expected)
		}
	}
}

func TestComparisonPairsCasesByID(t *testing.T) {
	newResult := func(id string, hasCause bool) Result {
		return Result{ID: id, Suite: "null", Grade: Grade{Checks: map[Measure]bool{FalseCause: hasCause}}}
	}
	var output strings.Builder
	err := WriteComparison(&output, []Result{newResult("a", false), newResult("b", false), newResult("unpaired", true)},
		[]Result{newResult("b", true), newResult("a", false)}, false)
	const expectedRow = "null false cause 2 1 0 1 0 " // Pairs, baseline, now, gains and losses.
	if err != nil || !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expectedRow) {
		t.Errorf("err=%v, output=%s, expected row=%q", err, &output, expectedRow)
	}
}
