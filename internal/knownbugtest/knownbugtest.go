// Package knownbugtest marks the tests of open bugs as expected failures.
package knownbugtest

import "testing"

// ExpectFailure passes t while violation is not nil, and fails it once the bug is fixed. The caller checks its set-up
// with t as usual, and passes only the broken promise as violation. bugName is the bug's name in
// docs/known-issues.md.
func ExpectFailure(t testing.TB, bugName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("bug=%s no longer shows; assert the right result and remove it from docs/known-issues.md", bugName)
	}
	t.Logf("expected failure of bug=%s: %v", bugName, violation)
}
