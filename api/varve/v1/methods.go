package varvev1

import "regexp"

var readOnlyMethodPattern = regexp.MustCompile(`/(Get|List|Check|Diff|Map|Ping)[A-Za-z]*$`)

// IsReadOnlyMethod reports whether the method with the full gRPC name changes nothing. Its verb says so.
func IsReadOnlyMethod(fullName string) bool { return readOnlyMethodPattern.MatchString(fullName) }
