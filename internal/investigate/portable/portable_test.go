package portable

import (
	"math"
	"testing"
)

func TestFunctionsAgreeWithPackageMath(t *testing.T) {
	for value := -700.0; value < 700; value += 0.37 {
		power := math.Exp(value)
		if actual := Exp(value); math.Abs(actual/power-1) > 1e-12 {
			t.Errorf("Exp(%g)=%g, expected %g", value, actual, power)
		}
		if actual := Log(power); math.Abs(actual-value) > 1e-12 {
			t.Errorf("Log(%g)=%g, expected %g", power, actual, value)
		}
	}
}

func TestAddLogs(t *testing.T) {
	for _, testCase := range [][3]float64{
		{0, math.Log(3), math.Log(4)}, {5000, 5000, 5000 + math.Ln2}, {math.Inf(-1), 2, 2},
	} {
		if actual := AddLogs(testCase[0], testCase[1]); math.Abs(actual-testCase[2]) > 1e-12 {
			t.Errorf("AddLogs(%g, %g)=%g, expected %g", testCase[0], testCase[1], actual, testCase[2])
		}
	}
}
