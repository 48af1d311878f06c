// Package knownbug marks a test's finding as a failure that is expected, because its bug is still open.
// Each such bug has a line in the README's known issues.
package knownbug

import "testing"

// Expect records whether the test saw the exact symptom of the named bug. If it did, the test goes on, and any
// other breach still fails it. If it did not, the test fails, so that a mark never outlives its bug.
func Expect(t testing.TB, bug string, seen bool, symptom string) {
	t.Helper()
	if !seen {
		t.Errorf("known bug %s did not show (%s): if it is fixed, assert that here and take it out of the README", bug, symptom)
		return
	}
	t.Logf("expected failure, known bug %s: %s", bug, symptom)
}

// ExpectSometimes is Expect for a bug that rests on a race. A run that misses the race proves nothing, and so does not fail.
func ExpectSometimes(t testing.TB, bug string, seen bool, symptom string) {
	t.Helper()
	if !seen {
		t.Logf("known bug %s did not show this time (%s)", bug, symptom)
		return
	}
	Expect(t, bug, seen, symptom)
}
