package main

import "testing"

func TestSumTotalsRequiresEachPartitionOnce(t *testing.T) {
	const first, second = "a: acknowledged=0/2,100,160,1,2,3\n", "b: acknowledged=1/2,100,170,10,20,30\n"
	expected := loadTotals{100, 170, [...]int64{11, 22, 33}}
	if actual, err := sumTotals(first + "other text\n" + second); err != nil || actual != expected {
		t.Errorf("totals=%+v and err=%v, expected %+v", actual, err, expected)
	}
	for _, text := range []string{"", first, first + first, first + "acknowledged=1/2,101,170,10,20,30"} {
		if _, err := sumTotals(text); err == nil {
			t.Errorf("text=%q is accepted, expected an error", text)
		}
	}
}
