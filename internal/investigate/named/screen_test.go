package named

import (
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
)

func TestAShareIsNegligibleOnlyIfEveryCellIs(t *testing.T) {
	for name, testCase := range map[string]struct {
		shares   changepoint.Series
		expected bool
	}{
		"no match":    {changepoint.Series{{Weight: 500}, {}}, true},
		"rare match":  {changepoint.Series{{Sum: 1, Weight: 1000}}, true},
		"short burst": {changepoint.Series{{Weight: 1e6}, {Sum: 20, Weight: 100}}, false},
		"few records": {changepoint.Series{{Weight: 10}}, false},
	} {
		if actual := IsShareNegligible(testCase.shares); actual != testCase.expected {
			t.Errorf("%s: IsShareNegligible=%t, expected %t", name, actual, testCase.expected)
		}
	}
}
