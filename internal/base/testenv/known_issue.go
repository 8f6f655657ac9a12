package testenv

import "testing"

// ExpectFailure marks violation as the effect of a known issue of the README. A failed setup must fail
// the test by itself. So does a nil violation, because the issue is then fixed and its entry is outdated.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur; assert the correct behavior, and remove the issue from the README")
	}
	t.Logf("expected failure: %v", violation)
}
