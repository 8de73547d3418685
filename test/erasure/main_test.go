// Package erasure_test erases values from clusters in virtual time, and then decodes every file and object.
package erasure_test

import "testing"

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
